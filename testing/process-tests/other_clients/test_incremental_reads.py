"""What Spark's incremental readers receive after snapshots have expired, as docs/reading-tables.md states it."""

import re

import pytest
from pyspark.errors import IllegalArgumentException, StreamingQueryException

from cluster import REPOSITORY
from harness.conditions import known_issue, wait_for_precondition
from harness.records import Producer, save_sequences, start_job
from harness.spark import EVENTS
from harness.tables import NO_COMPACTION, SHORT_HISTORY, pause_and_settle


def run_documented_example(spark, start_id, end_id):
    section = (REPOSITORY / "docs/reading-tables.md").read_text().split("## Following a table")[1]
    code = re.search(r"```python\n(.*?)```", section, re.DOTALL)[1].replace("lake.analytics.events", EVENTS)
    variables = {"spark": spark, "start_id": start_id, "end_id": end_id}
    exec(code, variables)
    return sorted(row.sequence for name in ("all_rows", "later_rows") for row in variables[name].collect())


def count_streamed_rows(spark, checkpoint_directory):
    row_counts = []
    stream = spark.readStream.table(EVENTS).writeStream.foreachBatch(lambda frame, _: row_counts.append(frame.count()))
    stream.trigger(once=True).option("checkpointLocation", str(checkpoint_directory)).start().awaitTermination()
    return sum(row_counts)


def test_only_a_new_stream_skips_rows_of_expired_snapshots(cluster, spark, tmp_path):
    start_job(cluster, epoch_interval="200ms", table_properties=SHORT_HISTORY)
    Producer(cluster, "a")
    cluster.require_epochs("a", 3)
    pause_and_settle(cluster)
    table = cluster.load_table()
    tagged_id = table.current_snapshot().snapshot_id
    table.manage_snapshots().create_tag(tagged_id, "position").commit()
    count_streamed_rows(spark, tmp_path / "resumed")
    cluster.run_command("job", "resume", "a")
    cluster.require_epochs("a", 80)
    pause_and_settle(cluster)
    table = cluster.load_table()
    head = table.current_snapshot()
    recent_id = table.snapshot_by_id(head.parent_snapshot_id).parent_snapshot_id
    sequences = sorted(row.sequence for row in spark.table(EVENTS).collect())

    assert run_documented_example(spark, recent_id, head.snapshot_id) == sequences
    with pytest.raises(IllegalArgumentException, match="is not a parent ancestor"):
        run_documented_example(spark, tagged_id, head.snapshot_id)
    # The stream's offset is the tagged snapshot, unless maintenance committed that one.
    with pytest.raises(StreamingQueryException, match=r"not an ancestor|the snapshot was expired"):
        count_streamed_rows(spark, tmp_path / "resumed")
    assert count_streamed_rows(spark, tmp_path / "new") < len(sequences)


@known_issue()
def test_new_stream_receives_rows_of_expired_snapshots(cluster, spark, tmp_path):
    start_job(cluster, epoch_interval="200ms", table_properties=SHORT_HISTORY | NO_COMPACTION)
    save_sequences(cluster, "a", range(10, 20))
    cluster.require_epochs("a", 80)
    wait_for_precondition(lambda: len(cluster.load_table().snapshots()) < 50, "expired snapshots")
    pause_and_settle(cluster)

    assert count_streamed_rows(spark, tmp_path / "new") == 20
