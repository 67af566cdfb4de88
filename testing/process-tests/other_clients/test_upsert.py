"""A table that another client turns into an upsert table, to which no job may append."""

from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, known_issue, wait_until
from harness.records import append_sequences, start_job
from harness.tables import NO_MAINTENANCE, count_rows, match_row_count
from other_clients.test_other_clients import pause_committer_during_request


@known_issue()
def test_request_in_flight_appends_nothing_after_upsert_is_enabled(cluster):
    start_job(cluster, idle_epoch_interval="1h", table_properties=NO_MAINTENANCE)
    cluster.simulator.add_fault("hold", "COMMIT", "HOLD", substring=match_row_count(11))
    append_sequences(cluster, "a", [10])

    with pause_committer_during_request(cluster):
        cluster.simulator.set_properties({"write.upsert.enabled": "true"})
        cluster.simulator.remove_fault("hold")
        assert not wait_until(lambda: count_rows(cluster) == 11, PRECONDITION_TIMEOUT_SECONDS)
