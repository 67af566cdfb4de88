"""An undone rollback of the dead-letter table to before a job's first dead letter, after an upgrade."""

import pytest

from harness.cluster import PREVIOUS_LAUNCHER
from harness.conditions import wait_for_precondition
from harness.records import save_sequences, start_job
from harness.tables import require_rows
from test_dead_letter_rollbacks import DEAD_LETTERS, TABLE, count_positions


def publish_dead_letter(cluster, job, sequence, row_count):
    """Return the head's snapshot id once the dead-letter table has `row_count` rows."""
    save_sequences(cluster, job, range(sequence, sequence + 1), amount="invalid")
    require_rows(cluster, TABLE, row_count)
    return cluster.simulator.get_head_id(DEAD_LETTERS)


@pytest.mark.duration(40)
def test_rollback_undone_after_upgrade_doubles_no_dead_letter(start_cluster):
    cluster = start_cluster(coordinator_count=0)
    cluster.define_node("c0")
    cluster.start_coordinator("c0", ["c0"], "--bootstrap", launcher=PREVIOUS_LAUNCHER)
    cluster.wait_for_ready_nodes()
    for job in "ab":
        start_job(cluster, job)
    target_id = publish_dead_letter(cluster, "a", 10, 1)
    head_id = publish_dead_letter(cluster, "b", 10, 2)
    cluster.simulator.set_reference("main", target_id, DEAD_LETTERS)
    require_rows(cluster, TABLE, 2)
    cluster.kill_process("c0")
    cluster.start_coordinator("c0", ["c0"])
    cluster.wait_for_ready_nodes()
    cluster.simulator.set_reference("main", head_id, DEAD_LETTERS)
    save_sequences(cluster, "b", range(11, 12), amount="invalid")
    wait_for_precondition(lambda: len(count_positions(cluster)) == 3, "3 distinct dead letters")
    assert count_positions(cluster).total() == 3
