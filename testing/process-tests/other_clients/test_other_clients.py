"""Other Iceberg clients of a job's table: their commits, rollbacks, copies and orphan removal."""

import functools
import time

from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, check_precondition, known_issue, wait_until
from harness.records import append_sequences, save_sequences, start_job
from harness.tables import (
    NO_COMPACTION,
    SHORT_RETENTION,
    commit_with_retries,
    count_rows,
    match_row_count,
)


def remove_orphans(cluster, min_age_seconds):
    """Delete the Parquet files that no snapshot references, as another engine's orphan removal does."""
    objects, table = cluster.simulator.list_objects(), cluster.load_table()
    manifests = {
        manifest.manifest_path: manifest for snapshot in table.snapshots() for manifest in snapshot.manifests(table.io)
    }
    referenced = {
        entry.data_file.file_path
        for manifest in manifests.values()
        for entry in manifest.fetch_manifest_entry(table.io)
    }
    for location in objects.keys() - referenced:
        if time.time() - objects[location].mtime.timestamp() > min_age_seconds:
            cluster.simulator.delete_object(location)


def delete_files_of_delayed_request(cluster):
    """Return the job's status once the request has ended."""
    start_job(cluster, table_properties=NO_COMPACTION)
    cluster.simulator.add_fault("hold", "COMMIT", "HOLD", substring=match_row_count(30))
    append_sequences(cluster, "a", range(10, 30))
    cluster.simulator.wait_for_fault("hold")
    time.sleep(12)
    remove_orphans(cluster, 10)
    cluster.simulator.remove_fault("hold")
    status = cluster.wait_for_records("a", 30, PRECONDITION_TIMEOUT_SECONDS)
    has_stopped = status["phase"] == "failed" and "deleted or truncated during its commit" in status["blocked_by"]
    check_precondition(
        status["saved_row_count"] >= 30 or has_stopped, f"30 saved records, or a stop for the deleted file: {status}"
    )
    return status


def test_epoch_with_a_deleted_file_is_not_reported_saved(cluster):
    status = delete_files_of_delayed_request(cluster)
    if status["phase"] == "failed":
        assert status["saved_row_count"] < 30
        assert "deleted or truncated during its commit" in status["blocked_by"]
    else:
        assert wait_until(lambda: count_rows(cluster) == 30, 5)


def test_owner_with_gc_disabled_keeps_files_of_registered_copy(cluster):
    protection = {"gc.enabled": "false", "write.metadata.delete-after-commit.enabled": "false"}
    start_job(cluster, epoch_interval="200ms", table_properties=SHORT_RETENTION | protection)
    cluster.simulator.register_copy()
    assert not wait_until(lambda: count_rows(cluster, "db.copy") != 10, 70, 2)


def test_rollback_names_only_missing_epochs(cluster):
    """`main` goes back to a tagged snapshot of job b, whose ancestors and next descendants have expired."""
    for job in "ab":
        start_job(cluster, job, epoch_interval="200ms", table_properties={"epochsink.expiry.max-snapshots": "30"})
    cluster.run_command("job", "pause", "a")
    cluster.require_epochs("b", 80)
    snapshot_id, last_epoch = cluster.simulator.get_head_id(), cluster.read_watermark()["epoch"]
    cluster.simulator.set_reference("target", snapshot_id)
    cluster.run_command("job", "resume", "a")
    save_sequences(cluster, "a", range(10, 20))
    cluster.require_epochs("b", 80)
    cluster.simulator.set_reference("main", snapshot_id)
    cluster.require_status("a", phase="failed")
    assert f"epochs {last_epoch + 1} to" in cluster.get_status()["blocked_by"]


@known_issue()
def test_job_saves_while_schema_changes_faster_than_a_round(cluster):
    """The catalog holds each of the job's requests until a column has been renamed."""
    start_job(cluster)

    def hold_requests(index):
        cluster.simulator.add_fault(f"hold-{index}", "COMMIT", "HOLD", substring="epochsink.watermark.a")

    def rename_column(name):
        table = cluster.load_table()
        table.update_schema().rename_column(table.schema().fields[3].name, name).commit()

    hold_requests(0)
    append_sequences(cluster, "a", range(10, 20))
    for index in range(6):
        cluster.simulator.wait_for_fault(f"hold-{index}")
        hold_requests(index + 1)
        commit_with_retries(functools.partial(rename_column, f"amount_{index}"))
        cluster.simulator.remove_fault(f"hold-{index}")
    cluster.simulator.wait_for_fault("hold-6")
    assert count_rows(cluster) == 20
