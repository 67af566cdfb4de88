"""Values that reach the table changed or null, and ordinary records that do not become rows.

A list from `read_values` may be empty: a dead letter or a stopped job loses no value.
"""

import json

from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, known_issue, wait_until
from harness.formats import define_record, encode_avro, encode_protobuf

TIME_MILLIS = 1_799_000_000_000


@known_issue(seconds=25, strict=False)
def test_misspelled_json_mapping_is_reported(cluster, create_job):
    job = create_job()
    job.submit_job(
        {"mapping": {"amount_cents": "value.cnets"}},
        columns={"id": "long", "amount_cents": "long"},
        on_unknown_field="add_column",
    )
    job.save_records(*({"id": row_id, "cents": 500} for row_id in range(1000)))
    assert job.read_values(1, "amount_cents") == [] or wait_until(lambda: cluster.get_status()["blocked_by"], 12)


@known_issue(seconds=14, strict=True)
def test_empty_list_before_its_column_is_not_null(create_job):
    job = create_job()
    job.submit_job(columns={"id": "long"}, on_unknown_field="add_column")
    job.save_records({"id": 1, "damages": []})
    job.save_records({"id": 2, "damages": ["dent"]})
    assert job.read_values(1, "damages") in ([], [[]])


@known_issue(seconds=25, strict=False)
def test_jobs_on_two_topics_do_not_mix_time_units(cluster, create_job):
    job, columns = create_job("avro"), {"id": "long", "at": "long"}
    encode_millis = job.register_avro(
        define_record("Scan", id="long", at={"type": "long", "logicalType": "timestamp-millis"})
    )
    job.submit_job(columns=columns)
    job.save_records(encode_millis({"id": 1, "at": TIME_MILLIS}))
    schema = define_record("Scan", id="long", at={"type": "long", "logicalType": "timestamp-micros"})
    header = job.registry.register_schema("other-value", "AVRO", json.dumps(schema))
    job.kafka.create_topic("other")
    job.kafka.send_records("other", [header + encode_avro({"id": 2, "at": TIME_MILLIS * 1000})])
    if (
        cluster.try_submission("b", pool="main", columns=columns, source=job.source | {"topic": "other"}).returncode
        == 0
    ):
        cluster.wait_for_records("b", 1, PRECONDITION_TIMEOUT_SECONDS)
        assert job.read_values(2, "at") in ([], [TIME_MILLIS])


@known_issue(seconds=25, strict=False)
def test_reused_number_in_schema_file_does_not_fill_old_column(cluster, create_job):
    job = create_job("protobuf")
    del job.source["schema_registry_url"]
    for row_id, fields in enumerate(["int64 cents = 2;", "", "int64 grams = 2;"]):
        (cluster.directory / "event.proto").write_text(f'syntax = "proto3"; message Event {{ int64 id = 1; {fields} }}')
        if row_id == 0:
            job.submit_job({"schema_file": "event.proto"})
        else:
            cluster.run_command("job", "update", str(cluster.directory / "a.yaml"))
        job.save_records(encode_protobuf({1: row_id} | ({2: 500} if fields else {})))
    assert job.read_values(2, "cents") in ([], [None])


@known_issue(seconds=20, strict=False)
def test_records_of_root_union_do_not_share_column(create_job):
    job = create_job("avro")
    charge, refund = (define_record(name, id="long", cents="long") for name in ("Charge", "Refund"))
    encode_first = job.register_avro([charge])
    job.submit_job(columns={"id": "long", "cents": "long"}, on_unknown_field="dead_letter")
    job.save_records(encode_first({"branch_index": 0, "id": 1, "cents": 500}))
    encode_second = job.register_avro([charge, refund])
    job.save_records(encode_second({"branch_index": 1, "id": 2, "cents": 500}))
    assert job.read_values(2, "cents") in ([], [None])
