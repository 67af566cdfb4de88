"""The state at which an hour became complete, kept beyond the retention of the log."""

from harness.conditions import wait_for_precondition
from harness.history import FAST_LOG, HISTORY_EVENTS, LOG_INTERVAL_MILLIS, History
from harness.records import save_sequences, start_job
from harness.spark import EVENTS, run_sql
from harness.tables import list_data_files, wait_for_final_files

HOUR = "2026-10-01T00:00:00Z"


def test_retained_hour_outlives_compaction_and_orphan_removal(cluster):
    def set_properties(updates):
        cluster.simulator.update_table({"action": "set-properties", "updates": updates})

    def run_table_command(*arguments):
        options = ["--table=db.events", f"--catalog-properties={cluster.properties_file}"]
        return cluster.try_command("table", *arguments, *options).stdout

    def exists(location):
        return cluster.load_table().io.new_input(location).exists()

    history = History(cluster)
    properties = FAST_LOG | {"epochsink.compaction.enabled": "false", "epochsink.expiry.history-retention-ms": "0"}
    # The event time of a record is its sequence in seconds.
    start_job(cluster, event_time_column="event_time", table_properties=properties)
    wait_for_precondition(lambda: " is open;" in run_table_command("periods"), "a source time in the log")
    assert "No hour from" in run_table_command("retain", "billed", f"--hour={HOUR}")
    save_sequences(cluster, "a", range(10, 4000))
    wait_for_precondition(lambda: f"\n{HOUR} " in run_table_command("periods"), "the completion of the hour")
    assert "db.events__billed: retains the" in run_table_command("retain", "billed", f"--hour={HOUR}")
    billed_rows = history.load_table("db.events__billed").scan().to_arrow().sort_by("sequence")
    assert billed_rows["sequence"].to_pylist()[:3600] == list(range(3600))
    billed_files = history.load_table("db.events__billed").inspect.data_files()["file_path"].to_pylist()
    earlier_files = set(list_data_files(cluster))
    save_sequences(cluster, "a", range(4000, 4010))
    later_files = set(list_data_files(cluster)) - earlier_files
    segment_list = history.load_table().current_snapshot().manifest_list

    set_properties({"epochsink.compaction.enabled": "true"})
    for start in range(4010, 4110, 10):
        save_sequences(cluster, "a", range(start, start + 10))
    wait_for_final_files(cluster)
    for start in range(4110, 4210, 10):
        save_sequences(cluster, "a", range(start, start + 10))
    history.wait_for_log()
    set_properties({"epochsink.orphan-removal.grace-period-ms": str(4 * LOG_INTERVAL_MILLIS)})
    wait_for_precondition(
        lambda: not any(map(exists, [*later_files, segment_list])),
        "the deletion of later staged files, and of the segment",
    )

    assert history.load_table("db.events__billed").scan().to_arrow().sort_by("sequence") == billed_rows
    history.run_consumer_command("delete", "billed")
    wait_for_precondition(lambda: not any(map(exists, billed_files)), "the deletion of the released files")


def test_retained_state_outlives_schema_changes_and_the_log(cluster, spark):
    history = History(cluster)
    history.add_spark_catalog(spark)
    start_job(cluster, table_properties=FAST_LOG, partition_by=["source"])
    history.wait_for_log()
    cluster.run_command("job", "delete", "a")
    snapshot_option = f"--snapshot={history.load_table().current_snapshot().snapshot_id}"
    options = ["--table=db.events", f"--catalog-properties={cluster.properties_file}"]
    assert cluster.try_command("table", "retain", "billed", snapshot_option, *options).returncode == 0

    for change in (
        "DROP COLUMN amount",
        "ADD COLUMN amount bigint",
        "ADD PARTITION FIELD amount",
        "WRITE ORDERED BY amount",
        "SET TBLPROPERTIES ('epochsink.commit-log.enabled' = 'false')",
    ):
        run_sql(spark, f"ALTER TABLE {EVENTS} {change}")

    expected = [sequence * 7 for sequence in range(10)]
    assert sorted(history.load_table("db.events__billed").scan().to_arrow()["amount"].to_pylist()) == expected
    query = f"SELECT amount FROM {HISTORY_EVENTS}__billed WHERE source = 'a' ORDER BY amount"
    assert [row.amount for row in spark.sql(query).collect()] == expected
    assert "db.events__billed: retains the 10 rows" in history.run_consumer_command("list")
    history.run_consumer_command("delete", "billed")
    assert history.run_consumer_command("list") == ""
