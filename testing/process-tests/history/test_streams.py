"""Spark streams and time travel through the history endpoint."""

import re
import time

import pytest
from py4j.protocol import Py4JJavaError
from pyiceberg.catalog import load_catalog
from pyspark.errors import PySparkException, StreamingQueryException

from cluster import REPOSITORY
from harness.conditions import wait_for_precondition
from harness.history import FAST_LOG, HISTORY_EVENTS, LOG_INTERVAL_MILLIS, History, list_keys, run_stream
from harness.records import Producer, format_time, save_sequences, start_job
from harness.spark import EVENTS, open_spark, run_sql
from harness.tables import pause_job, wait_for_final_files

INSERT = f"INSERT INTO {EVENTS} (source, sequence, event_time) VALUES ('spark', %d, timestamp '2026-10-01 00:00:00')"


def read_table_keys(table, **scan_options):
    return list_keys(table.scan(selected_fields=("source", "sequence"), **scan_options).to_arrow().to_pylist())


def stop_producers(cluster, producers):
    for producer in producers:
        producer.loop.stop()
    for producer in producers:
        cluster.require_records(producer.job, 10 + len(producer.arrival_times))


def run_documented_example(engine, times_by_row_count, variables):
    section = (REPOSITORY / "docs/history.md").read_text().split(f"## {engine}")[1]
    code = re.search(r"```python\n(.*?)```", section, re.DOTALL)[1].replace("analytics.events", "db.events")
    for hour, row_count in (("09", 20), ("10", 40)):
        code = code.replace(f"2027-01-07 {hour}:00:00", format_time(times_by_row_count[row_count] / 1000))
    exec(code, variables)


def check_whole_epochs(keys):
    """Each file of a job is a slice, of which a state must have a prefix."""
    for source in {source for source, _ in keys}:
        sequences = [sequence for name, sequence in keys if name == source]
        assert sequences == list(range(len(sequences))), source


def test_stream_gets_every_row_through_failovers_and_compaction(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=3)
    for job in "ab":
        start_job(cluster, job, epoch_interval="200ms", table_properties=FAST_LOG)
    producers = [Producer(cluster, job) for job in "ab"]
    history = History(cluster)
    with open_spark(cluster) as spark:
        history.add_spark_catalog(spark)
        history.run_consumer_command("create", "rollup")
        consumer, received = f"{HISTORY_EVENTS}__rollup", []
        for index, node in enumerate(cluster.nodes):
            received += run_stream(spark, consumer, tmp_path / "rollup")
            run_sql(spark, INSERT % index)
            # Each node fails once, so one of them is the committer. A paused committer returns with an old segment.
            cluster.pause_process(node)
            cluster.require_epochs("a", 10)
            cluster.resume_process(node)
            cluster.wait_for_ready_nodes()
        run_sql(spark, f"ALTER TABLE {EVENTS} ADD COLUMN note string")
        cluster.require_epochs("a", 5)
        cluster.restart_process("history")
        history.wait_for_endpoint()
        stop_producers(cluster, producers)
        history.wait_for_log()
        expected = read_table_keys(cluster.load_table())
        assert len(expected) == 23 + sum(len(producer.arrival_times) for producer in producers)

        assert sorted(received + run_stream(spark, consumer, tmp_path / "rollup")) == expected
        assert run_stream(spark, consumer, tmp_path / "second") == expected
        assert run_stream(spark, consumer, tmp_path / "rollup") == []

    table = history.load_table()
    states = [snapshot for snapshot in table.snapshots() if not snapshot.summary["epochsink.unreadable"]]
    assert len(states) > len(cluster.load_table().snapshots())
    previous_keys = []
    # An odd step selects both kinds of snapshot: an interval's appends, and its compacted state.
    for snapshot in [*states[:: len(states) // 16 | 1], states[-1]]:
        keys = read_table_keys(table, snapshot_id=snapshot.snapshot_id)
        check_whole_epochs(keys)
        assert set(previous_keys) <= set(keys)
        assert len(keys) == int(snapshot.summary["total-records"])
        previous_keys = keys
    assert previous_keys == expected


def test_time_travel_and_ranges_outlive_the_tables_snapshots(cluster, spark):
    start_job(cluster, epoch_interval="200ms", table_properties=FAST_LOG)
    history = History(cluster)
    history.add_spark_catalog(spark)
    times_by_row_count = {}
    for row_count in (20, 30, 40):
        save_sequences(cluster, "a", range(row_count - 10, row_count))
        history.wait_for_log()
        times_by_row_count[row_count] = int(time.time() * 1000)
    Producer(cluster, "a")
    cluster.require_epochs("a", 30)
    table = history.load_table()
    assert cluster.load_table().snapshot_as_of_timestamp(times_by_row_count[20]) is None

    for row_count, millis in times_by_row_count.items():
        expected = [("a", sequence) for sequence in range(row_count)]
        query = f"SELECT source, sequence FROM {HISTORY_EVENTS} TIMESTAMP AS OF timestamp_millis({millis})"
        assert list_keys(spark.sql(query).collect()) == expected
        assert read_table_keys(table, snapshot_id=table.snapshot_as_of_timestamp(millis).snapshot_id) == expected
    variables = {"spark": spark, "load_catalog": load_catalog, "history_uri": history.uri}
    variables |= {"properties": cluster.simulator.load_catalog().properties, "unix_millis": times_by_row_count[30]}
    history.run_consumer_command("create", "rollup")
    run_documented_example("Spark", times_by_row_count, variables)
    assert variables["stream"].isStreaming
    assert variables["invoice"].count() == 20
    assert list_keys(variables["new_rows"].collect()) == [("a", sequence) for sequence in range(20, 40)]
    run_documented_example("PyIceberg", times_by_row_count, variables)
    assert variables["invoice"].num_rows == 30

    # A log that no committer continues must not answer a later time with its last state.
    cluster.kill_process("c0")
    run_sql(spark, INSERT % 0)
    millis = int(time.time() * 1000) + LOG_INTERVAL_MILLIS
    with pytest.raises((PySparkException, Py4JJavaError), match="the-log-has-not-reached-that-time"):
        spark.sql(f"SELECT * FROM {HISTORY_EVENTS} TIMESTAMP AS OF timestamp_millis({millis})").collect()


def test_stream_fails_at_corrections_and_rollbacks(cluster, spark, tmp_path):
    start_job(cluster, table_properties=FAST_LOG | {"epochsink.expiry.max-snapshots": "150"})
    history = History(cluster)
    history.add_spark_catalog(spark)
    wait_for_final_files(cluster)
    history.wait_for_log()
    history.run_consumer_command("create", "rollup")

    def run_rollup():
        return [sequence for _, sequence in run_stream(spark, f"{HISTORY_EVENTS}__rollup", tmp_path / "rollup")]

    assert run_rollup() == list(range(10))
    with pause_job(cluster):
        run_sql(spark, f"DELETE FROM {EVENTS} WHERE sequence = 3")
    save_sequences(cluster, "a", range(10, 20))
    history.wait_for_log()
    with pytest.raises(StreamingQueryException, match="another-client-overwrote-rows"):
        run_rollup()
    history.run_consumer_command("update", "rollup", "--skip-corrections")
    assert run_rollup() == list(range(10, 20))

    kept_id = cluster.load_table().current_snapshot().snapshot_id
    save_sequences(cluster, "a", range(20, 30))
    history.wait_for_log()
    assert run_rollup() == list(range(20, 30))
    run_sql(spark, f"CALL lake.system.set_current_snapshot('db.events', {kept_id}L)")
    cluster.require_status("a", phase="failed")
    cluster.run_command("table", "accept-rollback", "db.events", str(kept_id))
    cluster.run_command("job", "resume", "a")
    save_sequences(cluster, "a", range(30, 40))
    history.wait_for_log()
    with pytest.raises(StreamingQueryException, match="the-table-was-rolled-back"):
        run_rollup()
    history.run_consumer_command("create", "second")
    expected = [("a", sequence) for sequence in [*range(3), *range(4, 20), *range(30, 40)]]
    assert run_stream(spark, f"{HISTORY_EVENTS}__second", tmp_path / "second") == expected


def test_readers_beyond_the_retention_fail(cluster, spark, tmp_path):
    def set_grace_period(millis):
        updates = {"epochsink.orphan-removal.grace-period-ms": str(millis)}
        cluster.simulator.update_table({"action": "set-properties", "updates": updates})

    history = History(cluster)
    history.add_spark_catalog(spark)
    start_job(cluster, table_properties=FAST_LOG | {"epochsink.expiry.history-retention-ms": "0"})
    history.run_consumer_command("create", "rollup")
    consumer = f"{HISTORY_EVENTS}__rollup"
    assert len(run_stream(spark, consumer, tmp_path / "stopped")) == 10
    table = history.load_table()
    staged_file = table.snapshots()[0].manifests(table.io)[0].fetch_manifest_entry(table.io)[0].data_file.file_path
    for start in range(10, 110, 10):
        save_sequences(cluster, "a", range(start, start + 10))
    wait_for_final_files(cluster)
    history.wait_for_log()
    assert len(run_stream(spark, consumer, tmp_path / "current")) == 110

    set_grace_period(4 * LOG_INTERVAL_MILLIS)
    wait_for_precondition(
        lambda: (
            not any(table.io.new_input(path).exists() for path in (staged_file, table.current_snapshot().manifest_list))
        ),
        "the deletion of the first staged file, and of the stopped stream's snapshot",
    )
    assert len(read_table_keys(history.load_table())) == 110
    set_grace_period(3_600_000)
    cluster.restart_process("history")
    history.wait_for_endpoint()
    save_sequences(cluster, "a", range(110, 120))
    history.wait_for_log()
    expected = [("a", sequence) for sequence in range(120)]

    assert run_stream(spark, consumer, tmp_path / "current") == expected[110:]
    with pytest.raises(StreamingQueryException, match="the snapshot was expired"):
        run_stream(spark, consumer, tmp_path / "stopped")
    with pytest.raises(StreamingQueryException, match="the-first-snapshot-of-the-consumer-has-expired"):
        run_stream(spark, consumer, tmp_path / "late")
    with pytest.raises(StreamingQueryException, match="earlier-rows-have-expired"):
        run_stream(spark, HISTORY_EVENTS, tmp_path / "table")
    with pytest.raises(StreamingQueryException, match="earlier-rows-have-expired"):
        run_stream(spark, HISTORY_EVENTS, tmp_path / "timestamp", **{"stream-from-timestamp": "1"})
    history.run_consumer_command("create", "second")
    assert run_stream(spark, f"{HISTORY_EVENTS}__second", tmp_path / "second") == expected
