"""The history endpoint of a cluster, and readers of it."""

import json
import time
import urllib.request

from pyiceberg.catalog.rest import RestCatalog

from cluster import LAUNCHER
from harness.conditions import wait_for_precondition
from harness.processes import allocate_address
from harness.tables import SHORT_HISTORY

LOG_INTERVAL_MILLIS = 2000
# The table's own history is about as long as one interval, and compaction replaces each file within seconds.
FAST_LOG = SHORT_HISTORY | {
    "epochsink.expiry.max-snapshots": "8",
    "epochsink.commit-log.interval-ms": str(LOG_INTERVAL_MILLIS),
}
HISTORY_EVENTS = "history.db.events"


class History:
    def __init__(self, cluster):
        self.cluster, address = cluster, allocate_address()
        self.uri = f"http://{address}"
        command = [LAUNCHER, "history", f"--listen={address}", f"--catalog-properties={cluster.properties_file}"]
        cluster.start_process("history", command)
        self.wait_for_endpoint()

    def wait_for_endpoint(self):
        def is_listening():
            try:
                with urllib.request.urlopen(f"{self.uri}/healthz", timeout=10):
                    return True
            except OSError:
                return False

        wait_for_precondition(is_listening, "an answer of the history endpoint")

    def add_spark_catalog(self, spark):
        """Define the catalog `history`, with the storage settings of `lake`."""
        for key, value in spark.sparkContext.getConf().getAll():
            if key.startswith("spark.sql.catalog.lake"):
                spark.conf.set(key.replace(".lake", ".history", 1), self.uri if key.endswith(".uri") else value)

    def load_table(self, name="db.events"):
        properties = self.cluster.simulator.load_catalog().properties
        return RestCatalog("history", **properties | {"uri": self.uri}).load_table(name)

    def try_consumer_command(self, *arguments):
        options = ["--table=db.events", f"--catalog-properties={self.cluster.properties_file}"]
        return self.cluster.try_command("consumer", *arguments, *options)

    def run_consumer_command(self, *arguments):
        result = self.try_consumer_command(*arguments)
        assert result.returncode == 0, result.stdout
        return result.stdout

    def wait_for_log(self):
        """Wait until the log has every row that is saved. The table's jobs must be idle."""
        start_millis = time.time() * 1000

        def is_logged():
            table = self.cluster.load_table()
            logged_id = json.loads(table.properties.get("epochsink.last-log-segment", "{}")).get("snapshot_id")
            snapshot = table.current_snapshot()
            while snapshot and snapshot.snapshot_id != logged_id and is_empty_commit(snapshot):
                snapshot = table.snapshot_by_id(snapshot.parent_snapshot_id)
            if snapshot and snapshot.snapshot_id == logged_id:
                return True
            # Empty epochs can expire the logged snapshot before its segment is published.
            return logged_id and self.load_table().current_snapshot().timestamp_ms > start_millis

        wait_for_precondition(is_logged, "a segment of the commit log with the table's last change")


def is_empty_commit(snapshot):
    summary = snapshot.summary
    return summary["epochsink.operation-id"] and summary.operation.value == "append" and not summary["added-data-files"]


def list_keys(rows):
    return sorted((row["source"], row["sequence"]) for row in rows)


def run_stream(spark, table, checkpoint_directory, **options):
    """Return the keys that a Spark stream receives from its checkpoint on."""
    rows = []
    frame = spark.readStream.options(**options).table(table).select("source", "sequence")
    writer = frame.writeStream.foreachBatch(lambda batch, _: rows.extend(batch.collect()))
    writer.trigger(once=True).option("checkpointLocation", str(checkpoint_directory)).start().awaitTermination()
    return list_keys(rows)
