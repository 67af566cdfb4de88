"""Flink and Trino on the history endpoint, and a table of format version 3."""

import re
import subprocess
import time

from engines import Trino, write_properties

from cluster import REPOSITORY
from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, check_precondition
from harness.history import FAST_LOG, HISTORY_EVENTS, History, list_keys, run_stream
from harness.processes import PROGRAM_DIRECTORY
from harness.records import format_time, save_sequences, start_job
from harness.simulator import CHECKER_ACCESS_KEY
from harness.spark import EVENTS, run_sql
from harness.tables import commit_with_retries, pause_job, wait_for_final_files

FLINK_CLASS_PATH_FILE = REPOSITORY / "benchmarks/flink/job/target/classpath.txt"


def get_catalog_properties(cluster, history):
    return cluster.simulator.properties | {"uri": history.uri, "s3.access-key-id": CHECKER_ACCESS_KEY}


def save_batches(cluster, start, stop):
    """Commit enough epochs to expire the table's earlier snapshots."""
    for first in range(start, stop, 10):
        save_sequences(cluster, "a", range(first, first + 10))


def test_flink_resumes_from_a_savepoint_and_fails_at_an_overwrite(cluster, tmp_path):
    check_precondition(FLINK_CLASS_PATH_FILE.exists(), "the class path that `./mvnw package -Pflink` writes")
    class_path = f"{FLINK_CLASS_PATH_FILE.read_text().strip()}:{tmp_path}"
    subprocess.run(
        ["javac", "-proc:none", "-cp", class_path, "-d", tmp_path, PROGRAM_DIRECTORY / "FlinkFollower.java"], check=True
    )
    history = History(cluster)
    storage = {
        "io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
        "s3.path-style-access": "true",
        "client.region": "us-east-1",
    }
    write_properties(tmp_path / "catalog.properties", get_catalog_properties(cluster, history) | storage)

    def run_flink(row_count, *savepoint):
        flags = ["-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", f"-Djava.io.tmpdir={tmp_path}"]
        arguments = [
            tmp_path / "catalog.properties",
            "db.events__rollup",
            str(row_count),
            f"file:{tmp_path}",
            *savepoint,
        ]
        command = ["java", *flags, "-cp", class_path, "FlinkFollower", *arguments]
        output = subprocess.run(command, capture_output=True, text=True, timeout=PRECONDITION_TIMEOUT_SECONDS).stdout
        print(output[-3000:])
        sequences = sorted(map(int, re.findall(r"^row a (\d+)", output, re.MULTILINE)))
        return sequences, re.findall(r"^savepoint (.*)", output, re.MULTILINE), output

    start_job(cluster, table_properties=FAST_LOG)
    history.run_consumer_command("create", "rollup")
    sequences, savepoint, _ = run_flink(10)
    assert sequences == list(range(10))
    save_batches(cluster, 10, 110)
    wait_for_final_files(cluster)
    history.wait_for_log()
    sequences, savepoint, _ = run_flink(100, *savepoint)
    assert sequences == list(range(10, 110))

    with pause_job(cluster):
        commit_with_retries(lambda: cluster.load_table().delete("sequence = 3"))
    history.wait_for_log()
    assert "another-client-overwrote-rows" in run_flink(1, *savepoint)[2]


def test_trino_reads_earlier_states(cluster, tmp_path):
    history = History(cluster)
    trino = Trino(get_catalog_properties(cluster, history), tmp_path, REPOSITORY / ".tools/trino/opt/trino-server")
    with trino.process:
        try:
            start_job(cluster, table_properties=FAST_LOG)
            history.wait_for_log()
            first_time = format_time(time.time())
            save_batches(cluster, 10, 110)
            history.wait_for_log()
            trino.wait_until_ready()
            section = (REPOSITORY / "docs/history.md").read_text().split("## Trino")[1]
            query = re.search(r"```sql\n(.*?)\n```", section, re.DOTALL)[1].replace("history.analytics", "lake.db")
            query = query.replace("2027-01-07 09:00:00", first_time.replace("T", " ").removesuffix("+00:00"))

            assert sorted(row[1] for row in trino.run_query(query).rows) == list(range(10))
            assert sorted(trino.run_query("SELECT sequence FROM lake.db.events").rows) == [(n,) for n in range(110)]
        finally:
            trino.process.kill()


def test_log_continues_through_an_upgrade_to_version_3(cluster, spark, tmp_path):
    history = History(cluster)
    history.add_spark_catalog(spark)
    start_job(cluster, table_properties=FAST_LOG)
    history.run_consumer_command("create", "rollup", "--skip-corrections")
    run_sql(
        spark, f"ALTER TABLE {EVENTS} SET TBLPROPERTIES ('format-version'='3', 'write.delete.mode'='merge-on-read')"
    )
    save_batches(cluster, 10, 50)
    wait_for_final_files(cluster)
    with pause_job(cluster):
        run_sql(spark, f"DELETE FROM {EVENTS} WHERE sequence = 3")
    save_batches(cluster, 50, 60)
    history.wait_for_log()
    keys = [("a", sequence) for sequence in range(60)]

    assert run_stream(spark, f"{HISTORY_EVENTS}__rollup", tmp_path / "rollup") == keys
    snapshots = spark.table(f"{HISTORY_EVENTS}.snapshots").where("operation = 'delete'").collect()
    rows_after_deletion = spark.read.option("versionAsOf", snapshots[0].snapshot_id).table(HISTORY_EVENTS).collect()
    assert list_keys(rows_after_deletion) == keys[:3] + keys[4:50]
    assert list_keys(spark.table(HISTORY_EVENTS).collect()) == keys[:3] + keys[4:]
