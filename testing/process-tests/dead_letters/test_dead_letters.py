"""The dead-letter table and the replay. A record with the key `extra` is a dead letter."""

import base64
import json
import random

import pytest
from pyiceberg.types import BinaryType, StringType

from harness.conditions import wait_until
from harness.records import Producer, append_records, start_job
from harness.spark import open_spark, run_sql
from harness.tables import (
    SHORT_RETENTION,
    add_column,
    list_data_files,
    require_rows,
)

DEAD_LETTERS = "events_dead_letters"
FASTEST_EXPIRY = SHORT_RETENTION | {
    "epochsink.expiry.max-snapshots": "2",
    "epochsink.expiry.history-retention-ms": "2000",
    "epochsink.expiry.history-interval-ms": "2000",
}


def test_replay_saves_no_dead_letter_from_before_restart(cluster, create_job):
    """The job restarts from the beginning, and saves its old dead letter as a row. The new one has the same epoch."""
    job, table = create_job(), f"db.{DEAD_LETTERS}"
    job.send_records({"id": 1, "note": "late"})
    job.submit_job(columns={"id": "long"})
    require_rows(cluster, table, 1)
    staged_files = set(list_data_files(cluster, table))
    cluster.simulator.set_properties(FASTEST_EXPIRY, DEAD_LETTERS)
    cluster.run_command("job", "delete", "a")
    cluster.simulator.remove_properties("epochsink.watermark.a")
    add_column(cluster, "note", StringType())
    job.send_records(b"not JSON")
    job.submit_job(columns={"id": "long"})
    require_rows(cluster, table, 2)
    staged_files |= set(list_data_files(cluster, table))
    # Later dead letters make the snapshots that list the staged files expire.
    loop, file_io = cluster.start_loop(lambda: job.send_records(b"not JSON"), 0.5), cluster.load_table(table).io
    wait_until(lambda: not any(file_io.new_input(path).exists() for path in staged_files), 90, 2)
    loop.stop()
    require_rows(cluster, table, job.record_count)
    cluster.simulator.set_properties({"epochsink.maintenance.enabled": "false"}, DEAD_LETTERS)
    with open_spark(cluster) as spark:
        run_sql(spark, f"DELETE FROM lake.{table} WHERE source_offset > 0")
    job.replay_dead_letters()
    assert job.read_rows() == [{"id": 1, "note": "late"}]


def test_replay_of_compacted_dead_letters_fits_heap(cluster, create_job):
    """600 MB of dead letters are compacted with the default target size."""
    job = create_job()
    job.submit_job(columns={"id": "long"})
    for first_id in range(0, 60_000, 1000):
        job.send_records(
            *(
                {"id": first_id + index, "label": base64.b64encode(random.randbytes(10_000)).decode()}
                for index in range(1000)
            )
        )
    job.save_records()

    def is_compacted():
        summary = cluster.load_table(f"db.{DEAD_LETTERS}").current_snapshot().summary
        return int(summary["total-records"]) == job.record_count and int(summary["total-data-files"]) <= 3

    wait_until(is_compacted, 150, 2)
    add_column(cluster, "label", BinaryType())
    assert job.replay_dead_letters().returncode == 0


@pytest.mark.time_limit
def test_outage_of_dead_letter_storage_delays_no_rows(cluster):
    start_job(cluster, record_count=0)
    producer = Producer(cluster, "a")
    cluster.require_progress("a")
    cluster.simulator.add_fault("outage", "STORAGE", "ERROR", 503, substring=f"db/{DEAD_LETTERS}/")
    append_records(producer.directory / "0.jsonl", [b"not JSON"])
    assert producer.measure_longest_wait(30, 10) <= 10


def test_deleted_job_is_replayed_from_its_file(cluster, create_job):
    job = create_job()
    job.send_records({"id": 1, "note": "late"})
    job.submit_job(columns={"id": "long"})
    require_rows(cluster, f"db.{DEAD_LETTERS}", 1)
    cluster.run_command("job", "delete", "a", "--retire")
    add_column(cluster, "note", StringType())

    cluster.run_command(
        "job", "replay-dead-letters", cluster.directory / "a.yaml", "--catalog-properties", cluster.properties_file
    )

    assert job.read_rows() == [{"id": 1, "note": "late"}]


def test_replay_refuses_a_misspelled_mapping_in_the_file_of_a_deleted_job(cluster, create_job):
    job = create_job()
    job.send_records({"id": 1, "cents": 7})
    job.submit_job(columns={"id": "long", "amount": "long"})
    require_rows(cluster, f"db.{DEAD_LETTERS}", 1)
    cluster.run_command("job", "delete", "a", "--retire")

    def replay_with_mapping(path):
        job_file = cluster.directory / "a.yaml"
        keys = json.loads(job_file.read_text()) | {"on_unknown_field": "ignore"}
        keys["source"]["mapping"] = {"amount": path}
        job_file.write_text(json.dumps(keys))
        cluster.try_command("job", "replay-dead-letters", job_file, "--catalog-properties", cluster.properties_file)
        return job.read_rows()

    assert replay_with_mapping("value.cnets") == []
    assert replay_with_mapping("value.cents") == [{"id": 1, "amount": 7}]
