"""Other clients' deletes, and the erasure of deleted or uncommitted rows from storage."""

import time

from harness.conditions import known_issue, wait_until
from harness.records import append_records, append_sequences, get_source_file, start_job
from harness.tables import (
    NO_COMPACTION,
    SHORT_GRACE_PERIOD,
    match_row_count,
)

SECRET = "ERASED-VALUE"


def start_id_job(cluster, row_count, **keys):
    append_records(get_source_file(cluster), [{"id": index} for index in range(row_count)])
    start_job(cluster, record_count=0, **{"columns": {"id": "long"}} | keys)
    cluster.require_records("a", row_count)


def count_delete_files(cluster):
    return int(cluster.load_table().current_snapshot().summary["total-delete-files"])


@known_issue(seconds=75, strict=False)
def test_staged_file_of_deleted_job_is_removed(cluster):
    """Job b keeps the table's maintenance running."""
    for job in "ab":
        start_job(cluster, job, table_properties=NO_COMPACTION | SHORT_GRACE_PERIOD)
    earlier_objects = cluster.simulator.list_objects()
    cluster.simulator.add_fault("outage", "COMMIT", "ERROR", 503, substring=match_row_count(30))
    append_sequences(cluster, "a", range(10, 30))
    cluster.simulator.wait_for_fault("outage")
    staged_files = cluster.simulator.list_objects().keys() - earlier_objects.keys()
    cluster.run_command("job", "delete", "a")
    time.sleep(2)
    cluster.simulator.remove_fault("outage")
    assert wait_until(lambda: not staged_files & cluster.simulator.list_objects().keys(), 50, 4)
