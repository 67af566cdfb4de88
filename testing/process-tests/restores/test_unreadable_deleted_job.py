"""A deleted job whose objects storage does not return."""

from harness.conditions import wait_for_precondition
from harness.records import append_sequences, save_sequences, start_job

P9_LIMIT_SECONDS = 10


def test_denied_objects_of_deleted_job_stop_no_other_job(cluster):
    for job in "ab":
        start_job(cluster, job)
    cluster.run_command("job", "delete", "b")
    wait_for_precondition(
        lambda: "deleted_epoch" in cluster.load_table().properties.get("epochsink.source-time-edits.b", ""),
        "the deletion in the table",
    )
    save_sequences(cluster, "a", range(10, 11))
    cluster.kill_process("c0")
    cluster.simulator.add_fault("ledger", "GET", "ERROR", 403, substring=cluster.read_watermark("b")["job_uuid"])
    cluster.simulator.add_fault("records", "GET", "ERROR", 403, substring="/b/1-")
    cluster.restart_process("c0")
    cluster.wait_for_ready_nodes()
    append_sequences(cluster, "a", range(11, 20))

    status = cluster.wait_for_records("a", 20, 3 * P9_LIMIT_SECONDS)
    assert status["saved_row_count"] == 20, status["blocked_by"]
