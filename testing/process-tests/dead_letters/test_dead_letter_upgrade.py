"""Unpublished dead letters while committers of this release and of the previous one alternate."""

from dead_letters.test_dead_letter_rollbacks import DEAD_LETTERS, TABLE, count_positions
from harness.cluster import PREVIOUS_LAUNCHER
from harness.conditions import wait_for_precondition
from harness.records import save_sequences
from harness.tables import require_rows


def test_each_release_publishes_the_backlog_of_the_other_once(start_cluster):
    """The writer is of the previous release."""
    cluster = start_cluster(coordinator_count=0)
    peers = ["old", "new"]
    for node in peers:
        cluster.define_node(node)
    for node in peers:
        cluster.start_coordinator(node, peers, "--bootstrap", launcher=PREVIOUS_LAUNCHER)
    cluster.wait_for_ready_nodes()
    cluster.submit_job("a")
    cluster.kill_process("new")
    cluster.start_coordinator("new", peers)
    cluster.wait_for_ready_nodes()
    move_committer(cluster, "new", "old")
    cluster.start_writer("w", {"a": 1}, launcher=PREVIOUS_LAUNCHER)
    for index, nodes in enumerate([("old", "new"), ("new", "old")]):
        save_sequences(cluster, "a", range(2 * index, 2 * index + 1), amount="invalid")
        require_rows(cluster, TABLE, 2 * index + 1)
        cluster.simulator.add_fault("outage", "COMMIT", "ERROR", 500, substring=f"{DEAD_LETTERS}/metadata")
        save_sequences(cluster, "a", range(2 * index + 1, 2 * index + 2), amount="invalid")
        cluster.simulator.wait_for_fault("outage")
        move_committer(cluster, *nodes)
        cluster.simulator.remove_fault("outage")
        require_rows(cluster, TABLE, 2 * index + 2)
    assert list(count_positions(cluster).values()) == [1] * 4
    assert "OK: table" in cluster.run_audit().stdout


def move_committer(cluster, source_node, target_node):
    cluster.run_command("node", "undrain", target_node)
    cluster.run_command("node", "drain", source_node)
    wait_for_precondition(
        lambda: cluster.get_status().get("committer", {}).get("owner") == target_node, f"a committer on {target_node}"
    )
