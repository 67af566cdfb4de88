"""Spark reads and corrects a table while its job runs."""

import json
import os
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import timedelta

import pytest
from py4j.protocol import Py4JJavaError
from pyspark.sql import Row, SparkSession

from cluster import JOB, REPOSITORY, TABLE, Cluster, get_watermark, wait_until
from feeder import COLUMNS, DEPOT_COUNT, ROWS_PER_HOUR, START_TIME, Feeder, assert_prefixes, create_row

EVENTS = f"lake.{TABLE}"
ROWS_PER_TABLE_HOUR = ROWS_PER_HOUR * DEPOT_COUNT


@dataclass
class Ingestion:
    cluster: Cluster
    feeder: Feeder
    spark: SparkSession

    def run_query(self, query: str) -> list[Row]:
        return self.spark.sql(query).collect()

    def run_documented_script(self, index: int, table: str = TABLE) -> list[Row]:
        page = (REPOSITORY / "docs/reading-tables.md").read_text().split("## Is this hour complete?")[1]
        script = re.findall(r"```sql\n(.*?);\n```", page, re.DOTALL)[index].replace(TABLE, table)
        *_, rows = (self.run_query(statement) for statement in script.split(";\n"))
        return rows

    def wait_for_appended_rows(self) -> None:
        self.cluster.wait_for_rows(self.feeder.row_count + 1)


def repeat_until_committed(run_statement: Callable[[], object]) -> None:
    """A statement that creates a tag fails if an epoch lands meanwhile."""

    def try_statement() -> bool:
        try:
            run_statement()
        except Py4JJavaError as error:
            if "CommitFailedException" not in str(error):
                raise
            return False
        return True

    wait_until(try_statement, "the statement has committed")


def start_spark(cluster: Cluster) -> SparkSession:
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    jars = sorted((REPOSITORY / "testing/interop-tests/target/spark-jars").glob("*.jar"))
    catalog = cluster.read_cluster_file()["catalog"]
    catalog |= {"client.region": catalog["s3.region"], "s3.path-style-access": "true", "cache-enabled": "false"}
    settings = {
        "spark.driver.extraClassPath": os.pathsep.join(map(str, jars)),
        "spark.driver.host": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.sql.adaptive.enabled": "false",
        "spark.sql.shuffle.partitions": "2",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.warehouse.dir": str(cluster.directory / "spark"),
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
    } | {f"spark.sql.catalog.lake.{key}": value for key, value in catalog.items()}
    return SparkSession.builder.master("local[2]").config(map=dict(settings)).getOrCreate()


@pytest.fixture(scope="module")
def ingestion(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ingestion]:
    """One job for all tests. They correct only rows of the first hour, and expect the later hours to be unchanged."""
    cluster = Cluster(tmp_path_factory.mktemp("spark"))
    try:
        with Feeder(cluster) as feeder:
            cluster.start(cluster.write_job(COLUMNS, partition_by=["hour(event_time)"], event_time_column="event_time"))
            with start_spark(cluster) as spark:
                cluster.wait_for_rows(4 * ROWS_PER_TABLE_HOUR)
                yield Ingestion(cluster, feeder, spark)
    finally:
        cluster.stop()


def test_reads_a_prefix_of_each_slice(ingestion: Ingestion) -> None:
    row_counts = []
    for _ in range(3):
        rows = ingestion.run_query(f"SELECT depot, sequence FROM {EVENTS} WHERE sequence >= {ROWS_PER_HOUR}")
        assert_prefixes((row.depot, row.sequence - ROWS_PER_HOUR) for row in rows)
        row_counts.append(len(rows))
        ingestion.wait_for_appended_rows()
    assert row_counts[0] < row_counts[1] < row_counts[2]


@pytest.mark.parametrize(
    ("condition", "expected_row_count", "skip_metric"),
    [
        ("event_time >= '2027-01-07 01:00' AND event_time < '2027-01-07 02:00'", ROWS_PER_TABLE_HOUR, "DataManifests"),
        (f"sequence = {ROWS_PER_HOUR + 7}", DEPOT_COUNT, "DataFiles"),
    ],
    ids=["partition", "statistics"],
)
def test_prunes_files(ingestion: Ingestion, condition: str, expected_row_count: int, skip_metric: str) -> None:
    frame = ingestion.spark.sql(f"SELECT * FROM {EVENTS} WHERE {condition}")
    assert len(frame.collect()) == expected_row_count
    metrics = frame._jdf.queryExecution().executedPlan().collectLeaves().head().metrics()
    matching_files = ingestion.run_query(f"SELECT DISTINCT _file FROM {EVENTS} WHERE {condition}")
    assert metrics.apply("resultDataFiles").value() == len(matching_files)
    assert metrics.apply(f"skipped{skip_metric}").value() > 0


def test_documented_query_returns_only_complete_hours(ingestion: Ingestion) -> None:
    hours = ingestion.run_documented_script(0)

    assert len(hours) >= 3
    assert [row.hour.timestamp() for row in hours] == [
        (START_TIME + timedelta(hours=index)).timestamp() for index in range(len(hours))
    ]
    assert {row.amount_cents for row in hours[1:]} == {100 * ROWS_PER_TABLE_HOUR}


@pytest.mark.parametrize(("mode", "depot"), [("copy-on-write", 0), ("merge-on-read", 1)])
def test_lands_a_correction(ingestion: Ingestion, mode: str, depot: int) -> None:
    properties = f"'write.delete.mode' = '{mode}', 'write.update.mode' = '{mode}'"
    ingestion.run_query(f"ALTER TABLE {EVENTS} SET TBLPROPERTIES ({properties})")
    ingestion.run_query(f"DELETE FROM {EVENTS} WHERE depot = {depot} AND sequence = 3")
    ingestion.run_query(f"UPDATE {EVENTS} SET amount_cents = 55 WHERE depot = {depot} AND sequence = 4")
    ingestion.wait_for_appended_rows()

    rows = ingestion.run_query(f"SELECT sequence, amount_cents FROM {EVENTS} WHERE depot = {depot} ORDER BY sequence")
    assert [row.sequence for row in rows] == [sequence for sequence in range(len(rows) + 1) if sequence != 3]
    assert [tuple(row) for row in rows if row.amount_cents != 100] == [(4, 55)]
    scan = ingestion.cluster.load_table().scan(f"depot = {depot} and sequence < 5")
    assert scan.to_arrow().sort_by("sequence")["amount_cents"].to_pylist() == [100, 100, 100, 55]


def correct_while_paused(ingestion: Ingestion, statement: str) -> None:
    def try_correction() -> bool:
        try:
            ingestion.run_query(statement)
        except Py4JJavaError as error:
            # The last epochs and their compaction land after the pause.
            if "ValidationException" not in str(error):
                raise
            return False
        return True

    ingestion.cluster.run_job_command("pause", JOB)
    try:
        wait_until(try_correction, "the correction has landed")
    finally:
        ingestion.cluster.run_job_command("resume", JOB)


def test_lands_a_correction_that_conflicts_with_every_epoch_while_the_job_is_paused(ingestion: Ingestion) -> None:
    # Column bounds cannot exclude a file by this filter, so each new epoch would fail the validation.
    correct_while_paused(ingestion, f"UPDATE {EVENTS} SET amount_cents = 77 WHERE hash(depot, sequence) = hash(2, 5L)")
    ingestion.wait_for_appended_rows()

    rows = ingestion.run_query(f"SELECT depot, sequence, amount_cents FROM {EVENTS} WHERE depot = 2")
    assert_prefixes((row.depot, row.sequence) for row in rows)
    assert [tuple(row) for row in rows if row.amount_cents != 100] == [(2, 5, 77)]


def test_documented_query_returns_the_rows_that_came_after_their_hour_was_billed(ingestion: Ingestion) -> None:
    ingestion.wait_for_appended_rows()
    assert ingestion.run_documented_script(0)
    repeat_until_committed(lambda: ingestion.run_documented_script(1))
    assert ingestion.run_documented_script(2) == []

    correct_while_paused(ingestion, f"UPDATE {EVENTS} SET amount_cents = 101 WHERE depot = 0 AND sequence = 1")
    assert ingestion.run_documented_script(2) == []

    ingestion.cluster.append_rows("late.jsonl", [create_row(DEPOT_COUNT, 0) | {"amount_cents": 31}])
    wait_until(lambda: ingestion.run_query(f"SELECT * FROM {EVENTS} WHERE amount_cents = 31"), "the late row is saved")
    assert [row.amount_cents for row in ingestion.run_documented_script(2)] == [31]

    # The tag of a billing run after the source time has fallen to the end of the first hour.
    repeat_until_committed(lambda: ingestion.run_query(f"ALTER TABLE {EVENTS} CREATE TAG billed_before_2027010701"))
    for time_zone in ["Asia/Tokyo", "UTC"]:
        ingestion.run_query(f"SET TIME ZONE '{time_zone}'")
        assert [row.amount_cents for row in ingestion.run_documented_script(2)] == [31]


def test_documented_query_returns_no_hour_while_a_dead_letter_is_open(ingestion: Ingestion) -> None:
    assert ingestion.run_documented_script(0)

    ingestion.cluster.append_rows("bad.jsonl", [create_row(DEPOT_COUNT, ROWS_PER_HOUR) | {"amount_cents": "text"}])
    wait_until(lambda: get_watermark(ingestion.cluster.load_table())["dead_letter_count"], "the dead letter is saved")
    assert ingestion.run_documented_script(0) == []

    wait_until(lambda: ingestion.run_query(f"SELECT * FROM {EVENTS}_dead_letters"), "the dead letter is published")
    ingestion.run_query(f"DELETE FROM {EVENTS}_dead_letters")
    wait_until(lambda: ingestion.run_documented_script(0), "the hours are complete again")


@pytest.mark.parametrize("column_type", ["timestamp", "timestamptz"])
def test_documented_query_returns_the_same_hours_in_every_time_zone(ingestion: Ingestion, column_type: str) -> None:
    table = f"analytics.{column_type}_events"
    directory = ingestion.cluster.directory / column_type
    directory.mkdir()
    lines = "".join(json.dumps(create_row(0, sequence)) + "\n" for sequence in range(ROWS_PER_HOUR * 5 // 2))
    (directory / "a.jsonl").write_text(lines.replace("+00:00", "") if column_type == "timestamp" else lines)
    job_file = ingestion.cluster.write_job(
        COLUMNS | {"event_time": column_type},
        name=column_type,
        table=table,
        event_time_column="event_time",
        source={"type": "jsonl", "path": column_type},
    )
    ingestion.cluster.start(job_file)
    wait_until(lambda: len(ingestion.run_documented_script(0, table)) >= 2, "two hours are complete")

    for time_zone in ["Europe/Berlin", "Asia/Kolkata", "America/Los_Angeles", "UTC"]:
        ingestion.run_query(f"SET TIME ZONE '{time_zone}'")
        hours = ingestion.run_documented_script(0, table)
        assert [row.amount_cents for row in hours] == [100 * ROWS_PER_HOUR] * 2, time_zone
