"""A rollback of the dead-letter table after a new job has reused a deleted job's name."""

from harness.conditions import check_precondition, known_issue, wait_for_precondition
from harness.records import append_sequences, save_sequences, start_job
from harness.tables import count_rows, require_rows
from test_dead_letter_rollbacks import DEAD_LETTERS, TABLE, count_positions


@known_issue(seconds=40, strict=False)
def test_rolled_back_dead_letter_of_earlier_job_returns(cluster):
    start_job(cluster)
    save_sequences(cluster, "a", range(10, 11), amount="invalid")
    require_rows(cluster, TABLE, 1)
    target_id = cluster.simulator.get_head_id(DEAD_LETTERS)
    save_sequences(cluster, "a", range(11, 12), amount="invalid")
    require_rows(cluster, TABLE, 2)
    cluster.run_command("job", "delete", "a")
    cluster.simulator.remove_properties("epochsink.watermark.a")
    append_sequences(cluster, "second", range(1), amount="invalid")
    cluster.submit_job("a", source={"type": "jsonl", "path": str(cluster.get_source_directory("second"))})
    require_rows(cluster, TABLE, 3)
    check_precondition("OK: table" in cluster.run_audit().stdout, "the audit to pass before the rollback")
    cluster.simulator.set_reference("main", target_id, DEAD_LETTERS)
    wait_for_precondition(lambda: ("a", 0) in count_positions(cluster), "the second job's dead letter")
    audit = cluster.run_audit()
    row_count = count_rows(cluster, TABLE)
    is_reported = "dead letters of an earlier job" in audit.stdout and "OK: table" not in audit.stdout
    check_precondition(row_count == 3 or is_reported, "the audit to report the missing dead letter")
    assert row_count == 3
