"""Spark, Trino and PyIceberg give the same answers before and after compaction and a purge.

It takes minutes, so pytest runs it only if it is given this file's name.
"""

import random
from datetime import UTC, datetime, timedelta
from typing import Any

from engines import Spark, Trino, start_engines

from cluster import JOB, REPOSITORY, TABLE, Cluster, Row, wait_until

EVENTS = f"lake.{TABLE}"
ROWS_PER_SCHEMA = 40_000
COLUMNS = {
    "id": "long",
    "parcel": "string",
    "token": "string",
    "pieces": "int",
    "weight": "double",
    "price": "decimal(9,2)",
    "fragile": "boolean",
    "scanned_at": "timestamptz",
    "depot": "struct<city: string, dock: int>",
    "stops": "list<struct<code: string, minutes: int>>",
    "labels": "map<string, long>",
}
FILTERS = [
    "id >= 0",
    "id IN (5, 40001, 79999)",
    "parcel = 'parcel-01234'",
    "parcel >= 'parcel-04990'",
    "parcel LIKE 'parcel-001%'",
    "parcel IS NULL",
    "token = 'token-61234'",
    "token = 'token-none'",
    # PyIceberg 0.11 cannot compare a value with the bounds of a file from before the promotion.
    "pieces IS NULL",
    "weight < -2.5",
    "weight IS NULL",
    "price < -990.00",
    "fragile = true",
    "depot.dock = 7",
    "depot.city = 'Zürich'",
    "depot.zone = 'north'",
]


def create_row(index: int) -> Row:
    draw = random.Random(index)
    depot = {"city": draw.choice(["Leeds", "Zürich", None]), "dock": draw.randrange(40)}
    row = {
        "parcel": f"parcel-{draw.randrange(5_000):05}",
        "pieces": draw.randrange(9),
        "weight": "NaN" if index % 9_001 == 0 else draw.gauss(),
        "price": f"{draw.randrange(-100_000, 100_000) / 100:.2f}",
        "fragile": draw.random() < 0.01,
        "scanned_at": (datetime(2027, 1, 7, tzinfo=UTC) + timedelta(seconds=index)).isoformat(),
        "depot": depot | ({"zone": draw.choice(["north", "south"])} if index >= ROWS_PER_SCHEMA else {}),
        "stops": [{"code": f"stop-{draw.randrange(50)}", "minutes": stop} for stop in range(draw.randrange(4))],
        "labels": {f"label-{label}": draw.getrandbits(40) for label in range(draw.randrange(3))},
    }
    return {"id": index, "token": f"token-{index}"} | {key: row[key] for key in row if draw.random() < 0.9}


def collect_answers(cluster: Cluster, engines: tuple[Spark, Trino]) -> dict[tuple[str, str], list[str]]:
    """Return the rows as text, in which NaN equals NaN, and check that all engines select the same ids."""
    answers = {}
    for condition in FILTERS:
        scanned = cluster.load_table().scan(row_filter=condition).to_arrow().sort_by("id")
        rows_by_engine: dict[str, list[Any]] = {"PyIceberg": scanned.to_pylist()}
        for engine in engines:
            rows = engine.run_query(f"SELECT * FROM {EVENTS} WHERE {condition} ORDER BY id").rows
            assert [row[0] for row in rows] == scanned["id"].to_pylist(), f"{engine.name}: {condition}"
            rows_by_engine[engine.name] = rows
        answers |= {(name, condition): list(map(repr, rows)) for name, rows in rows_by_engine.items()}
    return answers


def compact_and_compare(cluster: Cluster, engines: tuple[Spark, Trino], expected_row_count: int) -> None:
    def list_files() -> list[str]:
        return [path for (path,) in engines[0].run_query(f"SELECT file_path FROM {EVENTS}.files").rows]

    before = collect_answers(cluster, engines)
    assert len(before["Spark", FILTERS[0]]) == expected_row_count
    assert len(list_files()) > 1

    engines[0].run_query(f"ALTER TABLE {EVENTS} SET TBLPROPERTIES ('epochsink.compaction.enabled' = 'true')")
    wait_until(lambda: [path.endswith("-f.parquet") for path in list_files()] == [True], "one final file is left")
    engines[0].run_query(f"ALTER TABLE {EVENTS} SET TBLPROPERTIES ('epochsink.compaction.enabled' = 'false')")

    after = collect_answers(cluster, engines)
    assert [key for key in before if before[key] != after[key]] == []


def test_answers_do_not_change(cluster: Cluster) -> None:
    properties = {
        "epochsink.compaction.enabled": "false",
        "epochsink.rewrite.interval-ms": "200",
        "write.delete.mode": "merge-on-read",
        "write.parquet.row-group-size-bytes": "300000",
        "write.parquet.page-row-limit": "1000",
        "write.parquet.bloom-filter-enabled.column.token": "true",
    }
    cluster.start(cluster.write_job(COLUMNS, sort_by=["parcel"], table_properties=properties))
    with start_engines(cluster.read_cluster_file()["catalog"], REPOSITORY / ".tools/trino/opt/trino-server") as engines:
        cluster.append_rows("scans.jsonl", map(create_row, range(ROWS_PER_SCHEMA)))
        cluster.wait_for_rows(ROWS_PER_SCHEMA)
        engines[0].run_query(f"ALTER TABLE {EVENTS} ALTER COLUMN pieces TYPE bigint")
        engines[0].run_query(f"ALTER TABLE {EVENTS} ADD COLUMNS (depot.zone string, stops.element.note string)")
        cluster.append_rows("scans.jsonl", map(create_row, range(ROWS_PER_SCHEMA, 2 * ROWS_PER_SCHEMA)))
        cluster.wait_for_rows(2 * ROWS_PER_SCHEMA)
        cluster.run_job_command("pause", JOB)
        compact_and_compare(cluster, engines, 2 * ROWS_PER_SCHEMA)

        engines[0].run_query(f"DELETE FROM {EVENTS} WHERE id IN (5, 6, 7)")
        compact_and_compare(cluster, engines, 2 * ROWS_PER_SCHEMA - 3)
    cluster.run_launcher("audit", TABLE, f"--catalog-properties={cluster.directory}/run/catalog.properties")
