"""Filters and computed columns, in each format, through a kill and a rescale."""

import base64
import json
from decimal import Decimal

from harness.conditions import wait_for_precondition
from harness.formats import define_record
from harness.records import append_records, get_source_file


def require_counts(cluster, job, rows, filtered, dead_letters=0):
    def read_counts():
        status = cluster.get_status(job)
        assert status["phase"] != "failed", status
        return status["saved_row_count"], status.get("filtered_count", 0), status["dead_letter_count"]

    wait_for_precondition(lambda: sum(read_counts()) >= rows + filtered + dead_letters, f"the records of job {job}")
    assert read_counts() == (rows, filtered, dead_letters)


def read_rows(cluster, table):
    return sorted(tuple(row.values()) for row in cluster.load_table(table).scan().to_arrow().to_pylist())


def test_one_job_per_table_routes_a_topic(cluster, kafka):
    kafka.create_topic("t", [(1,)] * 2)
    for name in ("w0", "w1"):
        cluster.start_writer(name, {"charges": 1, "scans": 1})
    cluster.submit_job(
        "charges",
        "db.charges",
        columns={"id": "long", "cents": "long"},
        writers=2,
        source=kafka.create_source("t"),
        filter="value.type == 'charge' && !has(header.test) && !key.startsWith('internal-')",
        deduplicate={"key": ["id"], "window": "5m"},
    )
    mapping = {"kilograms": {"expression": "value.grams / 1000"}, "region": {"constant": "eu"}, "origin": "partition"}
    cluster.submit_job(
        "scans",
        "db.scans",
        columns={"id": "long", "kilograms": "decimal(9,3)", "region": "string", "origin": "int"},
        source=kafka.create_source("t", mapping=mapping),
        filter="value.type == 'scan'",
    )

    for step, inject_fault in enumerate(
        (
            lambda: (cluster.kill_process("w0"), cluster.restart_process("w0")),
            lambda: cluster.run_command("job", "rescale", "scans", "--writers=2"),
            lambda: None,
        )
    ):
        for partition in range(2):
            ids = range(step * 200 + partition, step * 200 + 200, 2)
            charges = [{"type": "charge", "id": id_, "cents": id_ * 3} for id_ in ids]
            scans = [{"type": "scan", "id": id_, "grams": id_} for id_ in ids]
            # A filtered record does not claim its key.
            test_records = [(b"k", charge | {"cents": 0}) for charge in charges]
            kafka.send_records("t", test_records, partition, headers={"test": base64.b64encode(b"1").decode()})
            kafka.send_records("t", [(b"internal-1", charge | {"cents": 0}) for charge in charges], partition)
            kafka.send_records("t", [(b"k", record) for record in charges + scans], partition)
        if step == 0:
            require_counts(cluster, "scans", 200, 600)
        inject_fault()

    require_counts(cluster, "charges", 600, 1800)
    require_counts(cluster, "scans", 600, 1800)
    assert read_rows(cluster, "db.charges") == [(id_, id_ * 3) for id_ in range(600)]
    assert read_rows(cluster, "db.scans") == [(id_, Decimal(id_) / 1000, "eu", id_ % 2) for id_ in range(600)]
    assert cluster.read_metric("c0", "job_filtered_records") == 1800
    assert cluster.run_audit("db.charges").returncode == cluster.run_audit("db.scans").returncode == 0


def submit_parcels(job):
    job.submit_job(
        {"mapping": {"kilograms": {"expression": "has(value.parcel.grams) ? value.parcel.grams / 1000 : null"}}},
        columns={"id": "long", "kilograms": "decimal(9,3)"},
        on_unknown_field="ignore",
        filter="value.kind == 'scan'",
        deduplicate={"key": ["id"], "window": "100 records"},
    )


def test_avro_fields_without_columns(cluster, create_job):
    job = create_job("avro")
    parcel = define_record("Parcel", grams="long")
    kind = {"type": "enum", "name": "Kind", "symbols": ["charge", "scan"]}
    encode = job.register_avro(define_record("Event", id="long", kind=kind, parcel=["null", parcel]))
    encode_other = job.register_avro(define_record("Other", id="long"))
    submit_parcels(job)
    scan = encode({"id": 1, "kind": 1, "branch": 1, "grams": 1500})
    job.send_records(
        scan,
        scan,
        encode({"id": 2, "kind": 0, "branch": 1, "grams": 1}),
        encode({"id": 3, "kind": 1, "branch": 0}),
        encode_other({"id": 4}),
    )

    require_counts(cluster, "a", 2, 1, dead_letters=1)
    assert read_rows(cluster, "db.events") == [(1, Decimal("1.5")), (3, None)]


def test_protobuf_fields_without_columns(cluster, create_job):
    job = create_job("protobuf")
    encode = job.register_protobuf(
        "message Event { int64 id = 1; string kind = 2; Parcel parcel = 3; repeated string tags = 4; }"
        " message Parcel { double grams = 1; }"
    )
    submit_parcels(job)
    job.send_records(
        encode({1: 1, 2: "scan", 3: {1: 1500.0}, 4: "x"}), encode({1: 2, 3: {1: 1.0}}), encode({1: 3, 2: "scan"})
    )

    require_counts(cluster, "a", 2, 1)
    assert read_rows(cluster, "db.events") == [(1, Decimal("1.5")), (3, None)]


def test_replay_applies_the_updated_filter(cluster):
    def write_job(filter_text, **mapping):
        source = {"type": "jsonl", "path": str(cluster.get_source_directory("a")), "mapping": mapping}
        return cluster.write_job_file("a", columns={"id": "long", "day": "date"}, source=source, filter=filter_text)

    append_records(get_source_file(cluster), [{"id": id_, "is_test": id_ > 1} for id_ in range(3)])
    cluster.start_writer("w", {"a": 1})
    assert "computes 'days'" in cluster.try_command("job", "submit", write_job("true", days={"constant": 1})).stdout
    cluster.run_command("job", "submit", write_job("true", day={"constant": "today"}))
    cluster.require_status("a", phase="failed")
    assert "invalid constant" in cluster.get_status()["blocked_by"]
    cluster.run_command("job", "update", write_job("!value.is_tset"))
    cluster.run_command("job", "resume", "a")
    require_counts(cluster, "a", 0, 0, dead_letters=3)

    cluster.run_command("job", "update", write_job("!value.is_test"))
    replay_command = ["job", "replay-dead-letters", "a", "--catalog-properties", cluster.properties_file]
    listing = wait_for_precondition(
        lambda: (result := cluster.try_command(*replay_command, "--list")).returncode == 0 and result.stdout,
        "published dead letters",
    )
    assert [json.loads(line)["type"] for line in listing.splitlines()] == ["expression_error"] * 3
    assert "Saved 2 dead letters. 0 were saved earlier, 1 still do not fit" in cluster.run_command(*replay_command)
    assert read_rows(cluster, "db.events") == [(0, None), (1, None)]
    assert cluster.run_audit().returncode == 0
