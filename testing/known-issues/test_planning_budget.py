"""Bad records that need no schema change use the planning budget of their epoch. Release 0.3.0 has no budget."""

import time

from harness.conditions import known_issue

COLUMN_TYPE = "int"
BAD_RECORD_COUNT = 20_000


@known_issue(seconds=45, strict=False)
def test_invalid_values_do_not_wait_for_schema_change(cluster, create_job):
    job = create_job()
    columns = {"id": "long", "quantity": COLUMN_TYPE} | {f"attribute_{index}": "string" for index in range(300)}
    job.submit_job(columns=columns, on_unknown_field="add_column")
    job.save_records({"id": 0, "quantity": 1})
    start_time = time.monotonic()
    job.send_records(*({"id": row_id, "quantity": "n/a"} for row_id in range(1, BAD_RECORD_COUNT + 1)))
    job.send_records({"id": BAD_RECORD_COUNT + 1, "quantity": 1})
    status = cluster.wait_for_records("a", job.record_count, 25)
    print(f"STATUS after {time.monotonic() - start_time:.1f} s:", status["dead_letter_count"], status["blocked_by"])
    assert "schema change" not in status["blocked_by"]
