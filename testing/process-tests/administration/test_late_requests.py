"""Requests of an earlier command or job that the catalog applies after a later command has succeeded."""

import time

from cluster import LAUNCHER
from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, known_issue, wait_for_precondition, wait_until
from harness.records import append_sequences, start_job
from harness.tables import get_table_time, match_row_count

NO_MAINTENANCE = {"epochsink.maintenance.enabled": "false"}


def abandon_command(cluster, arguments, has_begun):
    """Run an administration command until `has_begun` returns true, and kill its client."""
    cluster.start_process("client", [LAUNCHER, *arguments, "--coordinators", cluster.get_addresses(), "--timeout=10m"])
    wait_for_precondition(has_begun, f"the first effect of {arguments}")
    cluster.kill_process("client")


@known_issue()
def test_request_of_deleted_job_does_not_restore_its_removed_watermark(cluster):
    """With the watermark, a job that is meant to start from the beginning continues at its old offsets."""
    start_job(cluster, idle_epoch_interval="1h", table_properties=NO_MAINTENANCE)
    cluster.simulator.add_fault("hold", "COMMIT", "HOLD", substring=match_row_count(11))
    append_sequences(cluster, "a", [10])
    cluster.simulator.wait_for_fault("hold")
    cluster.run_command("job", "delete", "a")

    cluster.simulator.remove_properties("epochsink.watermark.a")
    cluster.simulator.remove_fault("hold")

    assert not wait_until(cluster.read_watermark, PRECONDITION_TIMEOUT_SECONDS)


@known_issue()
def test_abandoned_retirement_does_not_follow_a_later_deletion(cluster):
    """A job that is deleted without --retire limits the table's times, because it can have unsaved records."""
    for job in "ab":
        start_job(cluster, job, table_properties=NO_MAINTENANCE)
    wait_for_precondition(lambda: get_table_time(cluster.load_table(), "saved-through"), "a saved-through time")
    cluster.kill_process("wa")
    simulator = cluster.simulator
    simulator.add_fault("outage", "COMMIT", "ERROR", 500, substring="epochsink.source-time-edits.a")
    abandon_command(cluster, ["job", "delete", "a", "--retire"], lambda: simulator.count_fault_matches("outage"))
    append_sequences(cluster, "a", [10])
    arrival_time = time.time()
    abandon_command(
        cluster, ["job", "submit", cluster.write_job_file("a")], lambda: cluster.fetch_page("c0", "api/jobs/a")
    )
    cluster.run_command("job", "delete", "a")

    simulator.remove_fault("outage")

    assert not wait_until(
        lambda: get_table_time(cluster.load_table(), "saved-through") > arrival_time, PRECONDITION_TIMEOUT_SECONDS
    )
