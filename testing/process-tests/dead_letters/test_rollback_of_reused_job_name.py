"""The dead letters of a deleted job whose name a new job has reused."""

from dead_letters.test_dead_letter_rollbacks import DEAD_LETTERS, TABLE, count_positions
from harness.conditions import check_precondition, wait_for_precondition
from harness.records import append_sequences, save_sequences, start_job
from harness.tables import count_rows, require_rows


def reuse_job_name(cluster):
    """Publish two dead letters of job a, and one of its successor. Return the head after the first."""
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
    return target_id


def test_rolled_back_dead_letter_of_earlier_job_returns(cluster):
    target_id = reuse_job_name(cluster)
    check_precondition("OK: table" in cluster.run_audit().stdout, "the audit to pass before the rollback")
    cluster.simulator.set_reference("main", target_id, DEAD_LETTERS)
    wait_for_precondition(lambda: ("a", 0) in count_positions(cluster), "the second job's dead letter")
    audit = cluster.run_audit()
    assert count_rows(cluster, TABLE) == 3
    assert "OK: table" in audit.stdout, audit.stdout


def test_unpublished_dead_letters_of_earlier_job_are_published(cluster):
    start_job(cluster)
    cluster.simulator.add_fault("outage", "COMMIT", "ERROR", 500, substring=f"{DEAD_LETTERS}/metadata")
    save_sequences(cluster, "a", range(10, 12), amount="invalid")
    cluster.simulator.wait_for_fault("outage")
    cluster.run_command("job", "delete", "a")
    cluster.simulator.remove_properties("epochsink.watermark.a")
    append_sequences(cluster, "second", range(1), amount="invalid")
    cluster.submit_job("a", source={"type": "jsonl", "path": str(cluster.get_source_directory("second"))})
    cluster.require_records("a", 1)
    cluster.restart_process("c0")
    cluster.simulator.remove_fault("outage")
    wait_for_precondition(lambda: ("a", 0) in count_positions(cluster), "the second job's dead letter")
    assert list(count_positions(cluster).values()) == [1] * 3
    assert "OK: table" in cluster.run_audit().stdout
