"""Measure queries of a table of generated events with Spark and Trino. See README.md."""

import argparse
import json
import statistics
import urllib.request
from collections.abc import Mapping
from pathlib import Path

from engines import Spark, Trino, start_engines

WARM_UP_COUNT = 2
# Every column takes part, so that a lookup reads whole rows.
ROW_CHECKSUM = (
    "count(*), min(event_id), max(job), sum(slice), sum(source_offset), count(DISTINCT event_time), "
    "max(event_type), sum(amount_cents), max(distance_km), max(payload)"
)


def get_time_filter(spark: Spark, table: str, interval: str) -> str:
    query = f"SELECT CAST(max(event_time) - INTERVAL {interval} AS STRING) FROM {table}"
    return f"event_time >= TIMESTAMP '{spark.run_query(query).rows[0][0]} UTC'"


def get_downloaded_bytes(catalog: Mapping[str, str]) -> int:
    with urllib.request.urlopen(f"{catalog['uri']}/_control/counters") as response:
        return int(json.load(response)["get_bytes"])


def check_answer(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{description} returned {actual}, expected {expected}")


def measure_planning(spark: Spark, trino: Trino, table: str, repeat_count: int) -> None:
    """Plan a query of the last minute on the changing head, and compare the engines' answers on one snapshot."""
    samples: dict[str, list[float]] = {"Spark seconds": [], "Trino seconds": [], "manifests": [], "live files": []}
    for _ in range(WARM_UP_COUNT + repeat_count):
        condition = get_time_filter(spark, table, "1 MINUTE")
        for engine in (spark, trino):
            samples[f"{engine.name} seconds"].append(
                engine.measure_planning(f"SELECT * FROM {table} WHERE {condition}")
            )
        counts = f"SELECT count(*), sum(added_data_files_count + existing_data_files_count) FROM {table}.manifests"
        ((manifest_count, file_count),) = spark.run_query(counts).rows
        samples["manifests"].append(manifest_count)
        samples["live files"].append(file_count)
    for name, values in samples.items():
        warm = values[WARM_UP_COUNT:]
        print(f"{name}: median {statistics.median(warm):.2f}, range {min(warm):.2f} to {max(warm):.2f}", flush=True)
    ((snapshot_id,),) = spark.run_query(f"SELECT snapshot_id FROM {table}.refs WHERE name = 'main'").rows
    query = f"SELECT count(*), sum(amount_cents) FROM {table} FOR VERSION AS OF {snapshot_id} WHERE {condition}"
    check_answer(f"Trino's {query}", trino.run_query(query).rows, spark.run_query(query).rows)


def write_spark_copy(spark: Spark, table: str, copy: str, sort_by: str) -> None:
    spark.run_query(f"DROP TABLE IF EXISTS {copy}")
    spark.run_query(f"CREATE TABLE {copy} USING iceberg AS SELECT * FROM {table} LIMIT 0")
    # The copy starts on the table's own files, which the rewrite replaces and does not delete.
    load_table = spark.session._jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable
    append = load_table(spark.session._jsparkSession, copy).newAppend()
    for task in load_table(spark.session._jsparkSession, table).newScan().planFiles().iterator():
        append.appendFile(task.file())
    append.commit()
    strategy = f"strategy => 'sort', sort_order => '{sort_by}'" if sort_by else "strategy => 'binpack'"
    options = "options => map('rewrite-all', 'true')"
    spark.run_query(f"CALL lake.system.rewrite_data_files(table => '{copy}', {strategy}, {options})")


def compare_tables(
    engines: tuple[Spark, Trino], catalog: Mapping[str, str], tables: list[str], repeat_count: int
) -> None:
    """The store must have no other client, because its counters give the bytes that a query reads."""
    spark, copy = engines[0], tables[-1]
    for table in tables:
        totals = spark.run_query(f"SELECT count(*), sum(record_count), sum(file_size_in_bytes) FROM {table}.files")
        print("{}: {} files, {} rows, {} bytes".format(table, *totals.rows[0]))
    key_query = f"SELECT entity_id FROM {copy} GROUP BY 1 ORDER BY hash(entity_id) LIMIT {WARM_UP_COUNT + repeat_count}"
    keys = [key for (key,) in spark.run_query(key_query).rows]
    last_hour, last_minute = (get_time_filter(spark, copy, interval) for interval in ("1 HOUR", "1 MINUTE"))
    billing = f"SELECT job, sum(amount_cents) FROM {{}} WHERE {last_hour} GROUP BY 1 ORDER BY 1"
    recent = f"SELECT event_type, count(*), max(event_id) FROM {{}} WHERE {last_minute} GROUP BY 1 ORDER BY 1"
    workloads = {
        "billing total": [billing] * len(keys),
        "last minute": [recent] * len(keys),
        "one key": [f"SELECT {ROW_CHECKSUM} FROM {{}} WHERE entity_id = '{key}'" for key in keys],
    }
    print("| Query | Engine | Table | Median seconds | Mean MB read |\n|---|---|---|---|---|")
    for name, queries in workloads.items():
        expected = {query: spark.run_query(query.format(copy)).rows for query in set(queries)}
        for engine in engines:
            for table in tables:
                start_bytes = get_downloaded_bytes(catalog)
                answers = [engine.run_query(query.format(table)) for query in queries]
                megabytes = (get_downloaded_bytes(catalog) - start_bytes) / len(queries) / 1e6
                for query, answer in zip(queries, answers, strict=True):
                    check_answer(f"{engine.name}'s {query.format(table)}", answer.rows, expected[query])
                seconds = statistics.median(answer.elapsed_seconds for answer in answers[WARM_UP_COUNT:])
                print(f"| {name} | {engine.name} | {table} | {seconds:.2f} | {megabytes:.1f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["planning", "compare"])
    parser.add_argument("--simulator", required=True, help="the URL of the table simulator")
    parser.add_argument("--table", required=True, help="NAMESPACE.NAME")
    parser.add_argument("--trino-home", type=Path, required=True, help="the directory with Trino's lib and plugin")
    parser.add_argument("--sort-by", default="entity_id", help="the order of Spark's copy; empty for none")
    parser.add_argument("--copy", choices=["write", "reuse", "none"], default="write", help="Spark's sorted copy")
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    catalog = {
        "type": "rest",
        "uri": arguments.simulator,
        "s3.endpoint": arguments.simulator,
        "s3.region": "us-east-1",
        "s3.access-key-id": "simulator",
        "s3.secret-access-key": "simulator",
    }
    table = f"lake.{arguments.table}"
    with start_engines(catalog, arguments.trino_home) as engines:
        if arguments.mode == "planning":
            measure_planning(*engines, table, arguments.repeats)
        else:
            copy = f"{table}_spark"
            if arguments.copy == "write":
                write_spark_copy(engines[0], table, copy, arguments.sort_by)
            compare_tables(engines, catalog, [table] if arguments.copy == "none" else [table, copy], arguments.repeats)


if __name__ == "__main__":
    main()
