"""Requests of an earlier command or job that the catalog applies after a later command has succeeded."""

from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, known_issue, wait_until
from harness.records import append_sequences, start_job
from harness.tables import NO_MAINTENANCE, match_row_count


@known_issue()
def test_request_of_deleted_job_does_not_restore_its_removed_watermark(cluster):
    """With the watermark, a job that is meant to start from the beginning continues at its old offsets."""
    start_job(cluster, idle_epoch_interval="1h", table_properties=NO_MAINTENANCE)
    cluster.simulator.add_fault("hold", "COMMIT", "HOLD", substring=match_row_count(11))
    append_sequences(cluster, "a", [10])
    cluster.simulator.wait_for_fault("hold")
    # The deletion commits an empty snapshot, which would otherwise race with the held request.
    cluster.simulator.add_fault("refusal", "COMMIT", "ERROR", 503, substring="epochsink.operation-id")
    cluster.run_command("job", "delete", "a")

    cluster.simulator.remove_properties("epochsink.watermark.a")
    cluster.simulator.remove_fault("hold")

    assert not wait_until(cluster.read_watermark, PRECONDITION_TIMEOUT_SECONDS)
