"""A rolled-back replay of release 0.2.0, whose snapshot is retained while the ancestry of `main` expires."""

from pyiceberg.types import StringType

from harness.conditions import check_precondition, known_issue, wait_for_precondition
from harness.tables import SHORT_HISTORY, add_column, count_rows, pause_and_settle, require_rows
from test_rollback_to_earlier_release import cluster, replay_dead_letters, upgrade_cluster

__all__ = ["cluster"]


def has_gap_after(table, sequence_number):
    snapshot = table.current_snapshot()
    while parent := table.snapshot_by_id(snapshot.parent_snapshot_id):
        snapshot = parent
    return snapshot.sequence_number > sequence_number


@known_issue(seconds=85, strict=False)
def test_retained_rolled_back_replay_is_reported_after_expiry(cluster, monkeypatch):
    pause_and_settle(cluster)
    add_column(cluster, "extra", StringType())
    snapshot_id = cluster.simulator.get_head_id()
    check_precondition(replay_dead_letters(cluster).returncode == 0, "exit status 0 of the first replay")
    require_rows(cluster, "db.events", 11)
    replay_snapshot = cluster.load_table().current_snapshot()
    cluster.simulator.set_reference("main", snapshot_id)
    cluster.run_command("job", "resume", "a")
    cluster.require_epochs("a", 3)
    upgrade_cluster(cluster, monkeypatch)
    check_precondition(replay_dead_letters(cluster).returncode == 1, "exit status 1 of a replay after the rollback")
    cluster.simulator.set_properties(SHORT_HISTORY)
    cluster.run_command("job", "update", cluster.write_job_file("a", epoch_interval="200ms"))
    wait_for_precondition(lambda: has_gap_after(cluster.load_table(), replay_snapshot.sequence_number), "an expiry")
    check_precondition(cluster.load_table().snapshot_by_id(replay_snapshot.snapshot_id), "a retained replay snapshot")
    result, audit = replay_dead_letters(cluster), cluster.run_audit()
    assert count_rows(cluster) == 11 or (result.returncode == 1 and "NOT VERIFIED" in audit.stdout), result.stdout
