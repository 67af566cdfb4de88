"""A job record that storage cannot return."""

from harness.conditions import known_issue
from harness.records import append_sequences, start_job

P9_LIMIT_SECONDS = 10


@known_issue()
def test_server_errors_for_one_job_record_stop_no_other_job(cluster):
    for job in "ab":
        start_job(cluster, job)
    cluster.kill_process("c0")
    cluster.simulator.add_fault("record", "GET", "ERROR", 500, substring="/b/1-")
    cluster.restart_process("c0")
    cluster.wait_for_ready_nodes()
    cluster.simulator.wait_for_fault("record")

    append_sequences(cluster, "a", range(10, 20))

    assert cluster.wait_for_records("a", 20, 2 * P9_LIMIT_SECONDS)["saved_row_count"] == 20
