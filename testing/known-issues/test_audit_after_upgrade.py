"""The audit of a table whose job restarted from the beginning under release 0.2.0."""

import pytest

from cluster import REPOSITORY
from harness.records import save_sequences
from harness.tables import pause_and_settle, require_rows

SECOND_RELEASE_LAUNCHER = REPOSITORY / ".tools/previous-release/bin/epochsink"
DEAD_LETTER_TABLE = "db.events_dead_letters"


@pytest.mark.duration(40)
def test_audit_passes_after_restart_from_beginning(start_cluster, monkeypatch):
    cluster = start_cluster(coordinator_count=0)
    cluster.define_node("c0")
    cluster.start_coordinator("c0", ["c0"], "--bootstrap", launcher=SECOND_RELEASE_LAUNCHER)
    cluster.start_writer("w", {"a": 1}, launcher=SECOND_RELEASE_LAUNCHER)
    with monkeypatch.context() as patch:
        patch.setattr("harness.cluster.LAUNCHER", SECOND_RELEASE_LAUNCHER)
        cluster.submit_job("a")
        save_sequences(cluster, "a", range(3), amount="invalid")
        require_rows(cluster, DEAD_LETTER_TABLE, 3)
        pause_and_settle(cluster)
        cluster.run_command("job", "delete", "a")
        cluster.simulator.remove_properties("epochsink.watermark.a")
        cluster.submit_job("a")
        require_rows(cluster, DEAD_LETTER_TABLE, 6)

    cluster.kill_process("w")
    cluster.kill_process("c0")
    cluster.start_coordinator("c0", ["c0"])
    cluster.start_writer("w", {"a": 1})
    save_sequences(cluster, "a", range(3, 4), amount="invalid")
    require_rows(cluster, DEAD_LETTER_TABLE, 7)
    result = cluster.run_audit()
    assert result.returncode == 0, result.stdout
    assert "no watermark counts 3 dead letters" in result.stdout
