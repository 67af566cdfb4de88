"""JSON Lines go in through `cluster up`, and PyIceberg reads back exactly those rows."""

from collections.abc import Mapping
from datetime import UTC, date, datetime, time
from decimal import Decimal
from uuid import UUID

import pytest
from pyiceberg.expressions import EqualTo
from pyiceberg.expressions.visitors import manifest_evaluator
from pyiceberg.schema import Schema
from pyiceberg.types import LongType, NestedField

from cluster import Cluster, LauncherError, Row

COLUMNS = {
    "id": "int",
    "flag": "boolean",
    "count": "long",
    "ratio": "float",
    "weight": "double",
    "price": "decimal(9,2)",
    "total": "decimal(38,10)",
    "day": "date",
    "clock": "time",
    "local_time": "timestamp",
    "event_time": "timestamptz",
    "text": "string",
    "token": "uuid",
    "code": "fixed[2]",
    "blob": "binary",
    "tags": "list<string>",
    "counts": "map<string, long>",
    "route": "struct<name: string, stops: list<struct<latitude: double, parcels: list<int>>>>",
}
FIRST_FILE = (
    '\ufeff{"id": 1, "flag": true, "count": 9223372036854775807, "ratio": 0.25, "weight": 1e-7, "price": 1234567.89,'
    ' "total": 9999999999999999999999999999.0123456789, "day": "2027-01-07", "clock": "23:59:59.999999",'
    ' "local_time": "2027-01-07T12:30:00", "event_time": "2027-01-07T12:30:00.123456+05:30",'
    ' "text": "Zürich 荷物 🚚 \\ud83d\\udce6 \\"quoted\\"\\n", "token": "123e4567-e89b-12d3-a456-426614174000",'
    ' "code": "AP8=", "blob": "AAEC/w==", "tags": ["a", null, ""], "counts": {"x": 1, "y": null},'
    ' "route": {"name": "north", "stops": [{"latitude": 53.8, "parcels": [1, 2]}, null, {"parcels": []}]}}\r\n'
    "\r\n"
    '{"id": 2}\r\n'
)
# PyIceberg 0.11 returns a null list of structs as an empty list, so no row has one inside a non-null struct.
SECOND_FILE = (
    '{"route": {"stops": []}, "counts": {}, "tags": [], "text": "", "flag": null, "id": 3, "price": -0.5,'
    ' "count": -9223372036854775808, "day": "1969-12-31", "event_time": "1969-12-31T23:59:59.5Z"}'
)
EXPECTED_VALUES: list[Row] = [
    {
        "id": 1,
        "flag": True,
        "count": 2**63 - 1,
        "ratio": 0.25,
        "weight": 1e-7,
        "price": Decimal("1234567.89"),
        "total": Decimal("9999999999999999999999999999.0123456789"),
        "day": date(2027, 1, 7),
        "clock": time(23, 59, 59, 999999),
        "local_time": datetime(2027, 1, 7, 12, 30),
        "event_time": datetime(2027, 1, 7, 7, 0, 0, 123456, UTC),
        "text": 'Zürich 荷物 🚚 📦 "quoted"\n',
        "token": UUID("123e4567-e89b-12d3-a456-426614174000"),
        "code": b"\x00\xff",
        "blob": b"\x00\x01\x02\xff",
        "tags": ["a", None, ""],
        "counts": [("x", 1), ("y", None)],
        "route": {
            "name": "north",
            "stops": [{"latitude": 53.8, "parcels": [1, 2]}, None, {"latitude": None, "parcels": []}],
        },
    },
    {"id": 2},
    {
        "id": 3,
        "count": -(2**63),
        "price": Decimal("-0.50"),
        "day": date(1969, 12, 31),
        "event_time": datetime(1969, 12, 31, 23, 59, 59, 500000, UTC),
        "text": "",
        "tags": [],
        "counts": [],
        "route": {"name": None, "stops": []},
    },
]


def check_round_trip(cluster: Cluster, catalog: Mapping[str, str]) -> None:
    cluster.append_bytes("first.jsonl", FIRST_FILE.encode())
    cluster.start(cluster.write_job(COLUMNS, partition_by=["day(event_time)", "bucket(4, text)"]), catalog)
    cluster.append_bytes("Zürich depot #2.jsonl", SECOND_FILE.encode())

    table = cluster.wait_for_rows(len(EXPECTED_VALUES))
    rows = table.scan().to_arrow().sort_by("id").to_pylist()
    assert rows == [dict.fromkeys(COLUMNS) | values for values in EXPECTED_VALUES]
    # These filters use the partition values and the column bounds, so a wrong one would hide its row.
    for row_filter, expected_ids in {
        "event_time < '1970-01-01T00:00:00+00:00'": [3],
        "text = ''": [3],
        "text is null": [2],
        "text > 'Zürich 荷物'": [1],
        "count = 9223372036854775807": [1],
        "price < 0.00": [3],
    }.items():
        assert table.scan(row_filter).to_arrow()["id"].to_pylist() == expected_ids, row_filter


def test_reads_every_type_from_the_simulator(cluster: Cluster) -> None:
    check_round_trip(cluster, {})


def test_reads_every_type_from_a_jdbc_catalog_with_local_files(cluster: Cluster) -> None:
    database = cluster.directory / "catalog.db"
    cluster.reader_properties = {"uri": f"sqlite:///{database}"}
    check_round_trip(cluster, create_jdbc_properties(cluster, (cluster.directory / "warehouse").as_uri()))


def test_reads_every_type_from_minio_with_credentials_from_the_aws_chain(
    minio_properties: dict[str, str], cluster: Cluster
) -> None:
    cluster.reader_properties = {"uri": f"sqlite:///{cluster.directory / 'catalog.db'}"} | minio_properties
    cluster.environment["AWS_ACCESS_KEY_ID"] = minio_properties.pop("s3.access-key-id")
    cluster.environment["AWS_SECRET_ACCESS_KEY"] = minio_properties.pop("s3.secret-access-key")
    check_round_trip(cluster, create_jdbc_properties(cluster, "s3://warehouse") | minio_properties)


def test_opens_the_manifest_of_every_uuid_partition(cluster: Cluster) -> None:
    # Iceberg's Java library sorts the second of these before the first, and PyIceberg after it.
    tenants = ["10000000-0000-4000-8000-000000000000", "f0000000-0000-4000-8000-000000000000"]
    cluster.append_rows("events.jsonl", ({"id": index, "tenant": tenant} for index, tenant in enumerate(tenants)))
    cluster.start(cluster.write_job({"id": "int", "tenant": "uuid"}, partition_by=["tenant"]))

    table = cluster.wait_for_rows(len(tenants))

    # PyIceberg 0.11 compares a file's UUID partition value with bytes, so a filtered scan finds no file of any writer.
    manifests = table.current_snapshot().manifests(table.io)
    for tenant in tenants:
        may_match = manifest_evaluator(table.spec(), table.schema(), EqualTo("tenant", tenant))
        entries = [
            entry for manifest in filter(may_match, manifests) for entry in manifest.fetch_manifest_entry(table.io)
        ]
        assert UUID(tenant) in [entry.data_file.partition[0] for entry in entries]


def test_refuses_an_unsupported_format_version_at_submit(cluster: Cluster) -> None:
    cluster.start(cluster.write_job({"id": "long"}))
    schema = Schema(NestedField(1, "id", LongType()))
    cluster.load_catalog().create_table("analytics.old", schema, properties={"format-version": "1"})

    new_job = cluster.write_job(
        {"id": "long"}, name="new", table="analytics.new", table_properties={"format-version": "4"}
    )
    valid_job = cluster.write_job({"id": "long"}, name="valid", table="analytics.valid")
    with pytest.raises(LauncherError, match="format-version is 4"):
        cluster.run_job_command("submit", valid_job, new_job)
    assert not cluster.load_catalog().table_exists("analytics.valid")
    assert not cluster.load_catalog().table_exists("analytics.new")

    old_job = cluster.write_job({"id": "long"}, name="old", table="analytics.old")
    with pytest.raises(LauncherError, match="format-version is 1"):
        cluster.run_job_command("submit", valid_job, old_job)
    assert cluster.load_catalog().table_exists("analytics.valid")


def create_jdbc_properties(cluster: Cluster, warehouse: str) -> dict[str, str]:
    # PyIceberg reads the column that version V1 of the catalog's tables adds.
    return {
        "uri": f"jdbc:sqlite:{cluster.directory / 'catalog.db'}",
        "warehouse": warehouse,
        "jdbc.schema-version": "V1",
    }
