"""A mistaken DELETE on the dead-letter table is undone by a rollback. CONTROL=1 omits the DELETE."""

import os
import time

from harness.conditions import known_issue, wait_for_precondition, wait_until
from harness.records import save_sequences, start_job
from harness.tables import SHORT_RETENTION, commit_with_retries, count_rows, list_data_files, require_rows

NAME = "events_dead_letters"
TABLE = f"db.{NAME}"
FASTEST_EXPIRY = SHORT_RETENTION | {
    "epochsink.expiry.max-snapshots": "2",
    "epochsink.expiry.history-retention-ms": "2000",
    "epochsink.expiry.history-interval-ms": "2000",
}


def publish_dead_letters(cluster, sequences, row_count):
    """Return the staged files of `sequences` once the dead-letter table has `row_count` rows in final files."""
    cluster.simulator.set_properties({"epochsink.compaction.enabled": "false"}, NAME)
    earlier_files = set(list_data_files(cluster, TABLE))
    save_sequences(cluster, "a", sequences, extra="x")
    require_rows(cluster, TABLE, row_count)
    staged_files = set(list_data_files(cluster, TABLE)) - earlier_files
    cluster.simulator.set_properties({"epochsink.compaction.enabled": "true"}, NAME)
    wait_for_precondition(
        lambda: all(path.endswith("-f.parquet") for path in list_data_files(cluster, TABLE)), "only final files"
    )
    return staged_files


@known_issue(seconds=170, strict=False)
def test_rolled_back_dead_letters_return_after_delete(cluster):
    """The two tags stand for the hourly snapshots that the default retention keeps."""
    simulator = cluster.simulator
    start_job(cluster)
    save_sequences(cluster, "a", range(10, 20), extra="x")
    require_rows(cluster, TABLE, 10)
    first_snapshot_id = simulator.get_head_id(NAME)
    simulator.set_reference("first", first_snapshot_id, NAME)
    simulator.set_properties(FASTEST_EXPIRY, NAME)
    staged_files = publish_dead_letters(cluster, range(20, 30), 20)
    simulator.set_reference("second", simulator.get_head_id(NAME), NAME)
    if not os.environ.get("CONTROL"):
        commit_with_retries(lambda: cluster.load_table(TABLE).delete())
    row_count = count_rows(cluster, TABLE)
    staged_files |= publish_dead_letters(cluster, range(30, 40), row_count + 10)
    publish_dead_letters(cluster, range(40, 50), row_count + 20)
    file_io = cluster.load_table(TABLE).io
    wait_for_precondition(
        lambda: not any(file_io.new_input(path).exists() for path in staged_files), "deleted staged files", 2
    )
    simulator.set_properties({"epochsink.expiry.history-retention-ms": "3600000"}, NAME)
    time.sleep(3)
    simulator.set_reference("main", first_snapshot_id, NAME)
    save_sequences(cluster, "a", range(50, 60), extra="x")
    wait_until(lambda: count_rows(cluster, TABLE) == 50, 25)
    assert count_rows(cluster, TABLE) == 50
