"""Values that reach the table changed or null, and ordinary records that do not become rows.

A list from `read_values` may be empty: a dead letter or a stopped job loses no value.
"""

import json

from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, known_issue, wait_until
from harness.formats import define_record, encode_avro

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
