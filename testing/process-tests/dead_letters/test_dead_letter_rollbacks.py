"""Rollbacks of the dead-letter table, and their undoing."""

import collections
import itertools

from pyiceberg.types import StringType

from harness.conditions import known_issue, wait_for_precondition, wait_until
from harness.records import append_sequences, save_sequences, start_job
from harness.spark import open_spark, run_sql
from harness.tables import NO_COMPACTION, add_column, count_rows, require_rows

DEAD_LETTERS = "events_dead_letters"
TABLE = f"db.{DEAD_LETTERS}"


def count_positions(cluster):
    rows = cluster.load_table(TABLE).scan().to_arrow().to_pylist()
    return collections.Counter((row["job"], row["source_offset"]) for row in rows)


def test_undone_rollback_doubles_no_dead_letter(cluster):
    """The target of the rollback precedes the first dead letter of job b."""
    for job in "ab":
        start_job(cluster, job)
    save_sequences(cluster, "a", range(10, 13), amount="invalid")
    require_rows(cluster, TABLE, 3)
    target_id = cluster.simulator.get_head_id(DEAD_LETTERS)
    save_sequences(cluster, "b", range(10, 11), amount="invalid")
    require_rows(cluster, TABLE, 4)
    save_sequences(cluster, "b", range(11, 15), amount="invalid")
    require_rows(cluster, TABLE, 8)
    head_id = cluster.simulator.get_head_id(DEAD_LETTERS)
    cluster.simulator.set_reference("main", target_id, DEAD_LETTERS)
    require_rows(cluster, TABLE, 8)
    cluster.simulator.set_reference("main", head_id, DEAD_LETTERS)
    save_sequences(cluster, "b", range(15, 16), amount="invalid")
    wait_for_precondition(lambda: len(count_positions(cluster)) == 9, "9 distinct dead letters")
    cluster.run_audit()
    assert count_positions(cluster).total() == 9


def test_rollback_undone_during_republication_doubles_no_dead_letter(cluster):
    """A request publishes at most 100 epochs, so the 220 rolled-back ones need three."""
    start_job(cluster, epoch_interval="100ms")
    save_sequences(cluster, "a", range(10, 11), amount="invalid")
    require_rows(cluster, TABLE, 1)
    target_id, sequences = cluster.simulator.get_head_id(DEAD_LETTERS), itertools.count(11)
    loop = cluster.start_loop(lambda: append_sequences(cluster, "a", [next(sequences)], amount="invalid"), 0.03)
    cluster.require_epochs("a", 220)
    loop.stop()
    last_sequence = next(sequences)
    row_count = last_sequence - 10
    require_rows(cluster, TABLE, row_count)
    head_id, watermark = cluster.simulator.get_head_id(DEAD_LETTERS), cluster.read_watermark(table=TABLE)
    cluster.simulator.set_reference("main", target_id, DEAD_LETTERS)
    wait_for_precondition(lambda: cluster.read_watermark(table=TABLE) != watermark, "a republication", 0.02)
    cluster.simulator.set_reference("main", head_id, DEAD_LETTERS)
    save_sequences(cluster, "a", range(last_sequence, last_sequence + 1), amount="invalid")
    wait_for_precondition(lambda: len(count_positions(cluster)) == row_count + 1, "the last dead letter")
    cluster.run_audit()
    assert count_positions(cluster).total() == row_count + 1


def publish_and_trim_dead_letters(cluster):
    """Publish 1 dead letter, then 2 more, and trim their ledger entries. Return the snapshot id after the first."""
    properties = {
        "epochsink.orphan-removal.grace-period-ms": "4000",
        "epochsink.ledger-trimming.retention-ms": "5000",
    }
    start_job(cluster, table_properties=properties)
    save_sequences(cluster, "a", range(10, 11), extra="value")
    require_rows(cluster, TABLE, 1)
    target_id = cluster.simulator.get_head_id(DEAD_LETTERS)
    save_sequences(cluster, "a", range(11, 13), amount="invalid")
    require_rows(cluster, TABLE, 3)
    entry = cluster.load_table().io.new_input(cluster.read_watermark(table=TABLE)["ledger"])
    wait_for_precondition(lambda: not entry.exists(), "a trimmed ledger entry")
    cluster.simulator.set_properties(dict.fromkeys(properties, "3600000"))
    # The committer caches ledger entries for 10 minutes.
    cluster.restart_process("c0")
    cluster.wait_for_ready_nodes()
    return target_id


def test_replay_saves_dead_letter_that_a_rollback_has_kept(cluster):
    cluster.simulator.set_reference("main", publish_and_trim_dead_letters(cluster), DEAD_LETTERS)
    add_column(cluster, "extra", StringType())
    replay = cluster.try_command("job", "replay-dead-letters", "a", "--catalog-properties", cluster.properties_file)
    assert count_rows(cluster) == 11, replay.stdout


@known_issue()
def test_dead_letters_return_after_rollback_past_their_ledger_entries(cluster):
    """The rolled-back snapshot still has all three dead letters."""
    cluster.simulator.set_reference("main", publish_and_trim_dead_letters(cluster), DEAD_LETTERS)
    save_sequences(cluster, "a", range(13, 14), amount="invalid")
    wait_for_precondition(lambda: (count_rows(cluster, TABLE) or 0) > 1, "a publication after the rollback")

    assert wait_until(lambda: count_rows(cluster, TABLE) == 4, 10)


def test_dead_letters_return_after_rollback_to_other_client(cluster):
    """epochsink's own expiry has removed the parent of the target, which is another client's delete."""
    start_job(cluster)
    cluster.simulator.set_properties(NO_COMPACTION | {"epochsink.expiry.max-snapshots": "2"}, DEAD_LETTERS)

    def publish_dead_letter(sequence, row_count):
        save_sequences(cluster, "a", range(sequence, sequence + 1), amount="invalid")
        require_rows(cluster, TABLE, row_count)

    publish_dead_letter(10, 1)
    publish_dead_letter(11, 2)
    first_offset = min(offset for _, offset in count_positions(cluster))
    with open_spark(cluster) as spark:
        run_sql(spark, f"DELETE FROM lake.{TABLE} WHERE source_offset = {first_offset}")
    snapshots = cluster.load_table(TABLE).snapshots()
    target = next(snapshot for snapshot in snapshots if snapshot.summary["engine-name"])
    for sequence in range(12, 17):
        publish_dead_letter(sequence, sequence - 10)
    cluster.simulator.set_reference("main", target.snapshot_id, DEAD_LETTERS)
    save_sequences(cluster, "a", range(17, 18), amount="invalid")
    assert wait_until(lambda: count_rows(cluster, TABLE) == 7, 30), cluster.run_command("table", "status", "db.events")
