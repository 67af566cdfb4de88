"""Files that are deleted although a table, a tag or a registered copy is about to need them."""

import itertools

from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, known_issue, wait_for_precondition, wait_until
from harness.records import append_sequences, save_sequences, start_job
from harness.tables import FAST_REWRITES, NO_COMPACTION, NO_MAINTENANCE, SHORT_RETENTION, count_rows, match_row_count
from other_clients.test_other_clients import pause_committer_during_request, remove_orphans_during_request

RECOVERY_TIMEOUT_SECONDS = 10


def test_rewrite_loses_no_row_if_its_output_is_deleted_during_its_commit(cluster):
    start_job(cluster, idle_epoch_interval="1h", table_properties=NO_COMPACTION | FAST_REWRITES)
    save_sequences(cluster, "a", range(10, 20))
    cluster.run_command("job", "pause", "a")
    cluster.simulator.add_fault("hold", "COMMIT", "HOLD", substring='"replace"')
    cluster.simulator.set_properties({"epochsink.compaction.enabled": "true"})

    remove_orphans_during_request(
        cluster, lambda: cluster.load_table().current_snapshot().summary.operation.value == "replace"
    )

    assert wait_until(lambda: count_rows(cluster) == 20, RECOVERY_TIMEOUT_SECONDS)


@known_issue()
def test_table_stays_readable_if_a_staged_file_is_deleted_during_its_commit(cluster):
    start_job(cluster, idle_epoch_interval="1h", table_properties=NO_MAINTENANCE)
    cluster.simulator.add_fault("hold", "COMMIT", "HOLD", substring=match_row_count(11))
    append_sequences(cluster, "a", [10])

    remove_orphans_during_request(cluster, lambda: cluster.read_watermark()["row_count"] == 11)

    assert wait_until(lambda: count_rows(cluster) in (10, 11), RECOVERY_TIMEOUT_SECONDS)


@known_issue()
def test_owner_keeps_files_of_registered_copy(cluster):
    start_job(cluster, epoch_interval="200ms", table_properties=SHORT_RETENTION)
    cluster.simulator.register_copy()

    assert not wait_until(lambda: count_rows(cluster, "db.copy") != 10, PRECONDITION_TIMEOUT_SECONDS, 2)


@known_issue()
def test_tag_survives_expiry_request_and_orphan_removal_of_other_engine(cluster):
    """The job has no idle epochs, so no other request is in flight."""
    start_job(cluster, idle_epoch_interval="1h", table_properties=NO_COMPACTION)
    for sequence in range(10, 16):
        save_sequences(cluster, "a", range(sequence, sequence + 1))
    cluster.simulator.add_fault("hold", "COMMIT", "HOLD", substring="remove-snapshots")
    cluster.simulator.set_properties({"epochsink.expiry.max-snapshots": "2"})
    sequences = itertools.count(16)

    def is_expiry_held():
        """The committer can learn of the property only from the reply to an epoch's request."""
        row_count = next(sequences) + 1
        append_sequences(cluster, "a", [row_count - 1])
        wait_for_precondition(
            lambda: (
                cluster.simulator.count_fault_matches("hold") or cluster.get_status()["saved_row_count"] == row_count
            ),
            "a held or saved epoch",
        )
        return cluster.simulator.count_fault_matches("hold")

    wait_for_precondition(is_expiry_held, "a request that expires snapshots")

    def list_missing_tags():
        return sorted(snapshots.keys() - cluster.load_table().refs().keys())

    with pause_committer_during_request(cluster):
        snapshots = {f"billed-{each.snapshot_id}": each for each in cluster.load_table().snapshots()}
        for tag, snapshot in snapshots.items():
            cluster.simulator.set_reference(tag, snapshot.snapshot_id)
        cluster.simulator.remove_fault("hold")
        tag = wait_for_precondition(list_missing_tags, "the removal of a tag by the held request")[0]
        cluster.simulator.delete_object(snapshots[tag].manifest_list)

    assert wait_until(
        lambda: (
            tag not in list_missing_tags()
            and count_rows(cluster, snapshot_id=cluster.load_table().refs()[tag].snapshot_id)
        ),
        RECOVERY_TIMEOUT_SECONDS,
    )
