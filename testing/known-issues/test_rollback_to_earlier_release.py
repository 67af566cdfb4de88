"""Rollbacks after an upgrade, to snapshots that release 0.2.0 committed."""

import pytest
from pyiceberg.types import StringType

from cluster import REPOSITORY
from harness.conditions import check_precondition, known_issue, wait_until
from harness.records import save_sequences
from harness.tables import add_column, count_rows, pause_and_settle, require_rows

SECOND_RELEASE_LAUNCHER = REPOSITORY / ".tools/previous-release/bin/epochsink"
DEAD_LETTERS = "events_dead_letters"


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    """Return a cluster of release 0.2.0, whose job has saved 10 rows and published 1 dead letter."""
    cluster = start_cluster(coordinator_count=0)
    cluster.define_node("c0")
    cluster.start_coordinator("c0", ["c0"], "--bootstrap", launcher=SECOND_RELEASE_LAUNCHER)
    cluster.start_writer("w", {"a": 1}, launcher=SECOND_RELEASE_LAUNCHER)
    monkeypatch.setattr("harness.cluster.LAUNCHER", SECOND_RELEASE_LAUNCHER)
    cluster.submit_job("a")
    save_sequences(cluster, "a", range(10))
    save_sequences(cluster, "a", range(10, 11), extra="x")
    require_rows(cluster, f"db.{DEAD_LETTERS}", 1)
    return cluster


def upgrade_cluster(cluster, monkeypatch):
    monkeypatch.undo()
    cluster.kill_process("w")
    cluster.kill_process("c0")
    cluster.start_coordinator("c0", ["c0"])
    cluster.start_writer("w", {"a": 1})
    cluster.wait_for_ready_nodes()


def replay_dead_letters(cluster):
    return cluster.try_command("job", "replay-dead-letters", "a", "--catalog-properties", cluster.properties_file)


def replay_and_upgrade(cluster, monkeypatch):
    """Return the ids of the head before the replay by release 0.2.0, and after it."""
    pause_and_settle(cluster)
    add_column(cluster, "extra", StringType())
    snapshot_id = cluster.simulator.get_head_id()
    check_precondition(replay_dead_letters(cluster).returncode == 0, "exit status 0 of the first replay")
    require_rows(cluster, "db.events", 11)
    replay_snapshot_id = cluster.simulator.get_head_id()
    upgrade_cluster(cluster, monkeypatch)
    return snapshot_id, replay_snapshot_id


@pytest.mark.duration(60)
def test_rolled_back_replay_is_not_reported_as_saved(cluster, monkeypatch):
    snapshot_id, replay_snapshot_id = replay_and_upgrade(cluster, monkeypatch)
    cluster.simulator.set_reference("main", snapshot_id)
    require_rows(cluster, "db.events", 10)
    result = replay_dead_letters(cluster)
    assert result.returncode == 1, result.stdout
    assert "up to 1 rows that release 0.2.0 replayed" in cluster.run_audit().stdout

    cluster.simulator.set_reference("main", replay_snapshot_id)
    result = replay_dead_letters(cluster)
    assert result.returncode == 0, result.stdout
    assert count_rows(cluster) == 11
    assert "NOT VERIFIED" not in cluster.run_audit().stdout


@known_issue(seconds=45, strict=False)
def test_rolled_back_and_expired_replay_is_not_reported_as_saved(cluster, monkeypatch):
    snapshot_id, replay_snapshot_id = replay_and_upgrade(cluster, monkeypatch)
    cluster.simulator.set_reference("main", snapshot_id)
    cluster.load_table().maintenance.expire_snapshots().by_id(replay_snapshot_id).commit()
    require_rows(cluster, "db.events", 10)
    result = replay_dead_letters(cluster)
    assert result.returncode != 0 or count_rows(cluster) == 11, result.stdout


@known_issue(seconds=55, strict=False)
def test_publication_continues_after_rollback(cluster, monkeypatch):
    snapshot_id = cluster.simulator.get_head_id(DEAD_LETTERS)
    upgrade_cluster(cluster, monkeypatch)
    save_sequences(cluster, "a", range(11, 12), extra="x")
    require_rows(cluster, f"db.{DEAD_LETTERS}", 2)
    cluster.simulator.set_reference("main", snapshot_id, DEAD_LETTERS)
    save_sequences(cluster, "a", range(12, 13), extra="x")
    assert wait_until(lambda: count_rows(cluster, f"db.{DEAD_LETTERS}") == 3, 30)
