"""Row lineage and deletion vectors, as Spark reads and writes them."""

from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, wait_for_precondition, wait_until
from harness.records import Producer, append_records, save_sequences, start_job
from harness.spark import EVENTS, run_sql
from harness.tables import FAST_REWRITES, NO_COMPACTION

MERGE_ON_READ = {f"write.{operation}.mode": "merge-on-read" for operation in ("delete", "update")}


def read_lineage(spark):
    """Return the row id and the sequence number of each row, by its key. Keys and ids must be unique."""
    run_sql(spark, f"REFRESH TABLE {EVENTS}")
    rows = run_sql(spark, f"SELECT source, sequence, _row_id, _last_updated_sequence_number FROM {EVENTS}")
    assert len({row[:2] for row in rows}) == len({row[2] for row in rows} - {None}) == len(rows)
    return {row[:2]: row[2:] for row in rows}


def load_metadata(cluster):
    return cluster.simulator.send_request("GET", "v1/namespaces/db/tables/events").json()["metadata"]


def get_summary_count(cluster, name):
    metadata = load_metadata(cluster)
    (head,) = (
        snapshot for snapshot in metadata["snapshots"] if snapshot["snapshot-id"] == metadata["current-snapshot-id"]
    )
    return int(head["summary"][name])


def wait_for_compaction(cluster, max_file_count):
    def is_compacted():
        file_count = get_summary_count(cluster, "total-data-files")
        return file_count <= max_file_count and get_summary_count(cluster, "total-delete-files") == 0

    assert wait_until(is_compacted, PRECONDITION_TIMEOUT_SECONDS), cluster.run_command("table", "status", "db.events")


def test_upgrade_under_load_stops_no_job_and_keeps_row_ids(cluster, spark):
    cluster.start_writer("w0", {"a": 1})
    producer = Producer(cluster, "a", interval_seconds=0.1)
    cluster.submit_job("a", table_properties=FAST_REWRITES, sort_by=["amount desc"], epoch_interval="250ms")
    cluster.require_epochs("a", 15)
    for table in ("events", "events_dead_letters"):
        cluster.simulator.update_table({"action": "upgrade-format-version", "format-version": 3}, table=table)
    append_records(producer.directory / "bad.jsonl", [b"not JSON"])
    cluster.require_epochs("a", 5)
    samples = [read_lineage(spark)]
    cluster.restart_process("c0")
    for _ in range(3):
        cluster.require_epochs("a", 10)
        samples.append(read_lineage(spark))
    producer.loop.stop()
    cluster.require_records("a", 2 * producer.next_sequence + 1)
    wait_for_compaction(cluster, 2)

    lineage = read_lineage(spark)
    assert lineage.keys() == {
        (f"a-{index}", sequence) for index in (0, 1) for sequence in range(producer.next_sequence)
    }
    assert all(sample.items() <= lineage.items() for sample in samples)
    wait_for_precondition(lambda: run_sql(spark, f"SELECT 1 FROM {EVENTS}_dead_letters"), "the dead letter")
    assert cluster.run_audit().returncode == 0


def test_compaction_applies_deletion_vectors_and_keeps_lineage(cluster, spark):
    properties = {"format-version": "3"} | FAST_REWRITES | NO_COMPACTION | MERGE_ON_READ
    # The later files have several pages, and the final ones several row groups.
    start_job(cluster, table_properties=properties | {"write.parquet.row-group-size-bytes": "100000"})
    for sequences in (range(10, 30_000), range(30_000, 60_000)):
        save_sequences(cluster, "a", sequences)
    run_sql(spark, f"DELETE FROM {EVENTS} WHERE sequence % 1000 = 3")
    run_sql(spark, f"DELETE FROM {EVENTS} WHERE sequence = 5")
    run_sql(spark, f"UPDATE {EVENTS} SET amount = -1 WHERE sequence = 40000")
    expected = read_lineage(spark)
    assert len(expected) == 60_000 - 61
    assert {row[0] for row in run_sql(spark, f"SELECT file_format FROM {EVENTS}.delete_files")} == {"PUFFIN"}
    assert cluster.run_audit().returncode == 0

    cluster.simulator.remove_properties(*NO_COMPACTION)
    wait_for_compaction(cluster, 3)
    assert read_lineage(spark) == expected

    # The purge of a final file copies its other row groups.
    run_sql(spark, f"DELETE FROM {EVENTS} WHERE sequence = 20000")
    del expected["a", 20_000]
    wait_for_compaction(cluster, 3)
    assert read_lineage(spark) == expected
    assert get_summary_count(cluster, "total-records") == len(expected)
    assert cluster.run_audit().returncode == 0


def test_rows_get_the_default_that_applied_when_they_were_saved(cluster, spark):
    start_job(cluster, table_properties={"format-version": "3"} | FAST_REWRITES | NO_COMPACTION)
    schema = load_metadata(cluster)["schemas"][0]
    column = {"id": 100, "name": "currency", "type": "string", "required": False}
    fields = [*schema["fields"], column | {"initial-default": "GBP", "write-default": "EUR"}]
    cluster.simulator.update_table(
        {"action": "add-schema", "schema": schema | {"schema-id": 1, "fields": fields}},
        {"action": "set-current-schema", "schema-id": -1},
    )
    cluster.require_epochs("a", 3)
    save_sequences(cluster, "a", range(10, 11))
    save_sequences(cluster, "a", range(11, 12), currency=None)
    save_sequences(cluster, "a", range(12, 13), currency="CHF")
    cluster.simulator.remove_properties(*NO_COMPACTION)
    wait_for_compaction(cluster, 1)

    rows = run_sql(spark, f"SELECT currency FROM {EVENTS} ORDER BY sequence")
    assert [row[0] for row in rows] == ["GBP"] * 10 + ["EUR", None, "CHF"]
    assert cluster.run_audit().returncode == 0
