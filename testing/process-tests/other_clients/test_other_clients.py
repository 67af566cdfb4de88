"""Other Iceberg clients of a job's table: their commits, rollbacks, copies and orphan removal."""

import contextlib
import functools
import time

from harness.conditions import (
    PRECONDITION_TIMEOUT_SECONDS,
    check_precondition,
    known_issue,
    wait_for_precondition,
    wait_until,
)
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


@contextlib.contextmanager
def pause_committer_during_request(cluster):
    """Pause the coordinator once the fault "hold" has its request, so that it sends no other during the block."""
    cluster.simulator.wait_for_fault("hold")
    cluster.pause_process("c0")
    yield
    cluster.resume_process("c0")


def remove_orphans_during_request(cluster, is_applied):
    with pause_committer_during_request(cluster):
        file_count = len(cluster.simulator.list_objects())
        remove_orphans(cluster, min_age_seconds=0)
        check_precondition(len(cluster.simulator.list_objects()) < file_count, "an unreferenced data file")
        cluster.simulator.remove_fault("hold")
        wait_for_precondition(is_applied, "the commit of the held request")


def hold_request(cluster):
    start_job(cluster, table_properties=NO_COMPACTION)
    cluster.simulator.add_fault("hold", "COMMIT", "HOLD", substring=match_row_count(30))
    append_sequences(cluster, "a", range(10, 30))


def delete_files_of_delayed_request(cluster):
    """Return the job's status once the request has ended. The paused committer has no backup of the files."""
    hold_request(cluster)
    remove_orphans_during_request(cluster, lambda: cluster.read_watermark()["row_count"] == 30)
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


def test_deleted_file_of_a_delayed_request_is_restored(cluster):
    hold_request(cluster)
    cluster.simulator.wait_for_fault("hold")
    cluster.simulator.add_fault("backup", "GET", "HOLD", substring=".parquet")
    cluster.simulator.wait_for_fault("backup")
    cluster.simulator.remove_fault("backup")
    time.sleep(5)
    file_count = len(cluster.simulator.list_objects())
    remove_orphans(cluster, min_age_seconds=0)
    check_precondition(len(cluster.simulator.list_objects()) < file_count, "an unreferenced data file")

    cluster.simulator.remove_fault("hold")

    assert cluster.wait_for_records("a", 30, PRECONDITION_TIMEOUT_SECONDS)["saved_row_count"] == 30
    assert count_rows(cluster) == 30
    assert "is stored again" in cluster.read_log("c0")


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
