"""A JSON Schema whose `allOf` starts with a condition that declares a time unit. Release 0.3.0 passes."""

import json
from datetime import UTC, datetime

from harness.conditions import known_issue

TIME_MILLIS = 1_790_000_000_000
TIMESTAMP = {"type": "integer", "title": "org.apache.kafka.connect.data.Timestamp"}
CONDITION = {"if": {"required": ["shipped_at"]}, "then": {"properties": {"shipped_at": TIMESTAMP}}}
SCHEMA = {
    "type": "object",
    "properties": {"id": {"type": "integer"}, "created_at": TIMESTAMP, "price": {"type": "number"}},
    "allOf": [CONDITION],
}


@known_issue(seconds=25, strict=False)
def test_condition_in_all_of_keeps_declared_properties(create_job):
    job = create_job("json")
    header = job.registry.register_schema("t-value", "JSON", json.dumps(SCHEMA))
    job.submit_job(columns={"id": "long"})
    for row_id, price in enumerate([5, 5.5]):
        job.save_records(header + json.dumps({"id": row_id, "created_at": TIME_MILLIS, "price": price}).encode())
    expected_time = datetime.fromtimestamp(TIME_MILLIS / 1000, UTC)
    assert [(row["created_at"], row["price"]) for row in job.read_rows()] == [(expected_time, 5), (expected_time, 5.5)]
