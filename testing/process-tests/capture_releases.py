"""Writes one archive of releases/ with the binary of an earlier release.

Usage: PYTHONPATH=../interop-tests/src/test/python python capture_releases.py SCENARIO VERSION LAUNCHER

The launchers were built from the commits 7cb3885 (0.1.0), 5ffc3fa (0.2.0), 17788d8d (0.3.0), 0d51eabf (0.4.0) and
050b361a (0.5.0).
"""

import functools
import json
import os
import sys
from pathlib import Path

from pyiceberg.types import LongType

import harness.cluster
import harness.simulator
from harness.conditions import check_precondition, wait_for_precondition
from harness.formats import SchemaRegistry, define_record, encode_avro
from harness.records import append_sequences, create_records, save_sequences
from harness.releases import open_cluster
from harness.tables import add_column, count_rows, match_row_count, pause_and_settle, require_rows

DEAD_LETTER_TABLE = "db.events_dead_letters"


def append_batch(cluster, index):
    """Append the sequences from 10 * `index`: nine rows, and one dead letter."""
    append_sequences(cluster, "a", [10 * index], amount="invalid")
    append_sequences(cluster, "a", range(10 * index + 1, 10 * index + 10))


def send_batch(kafka, index):
    """Send the records of `append_batch` to the partitions of topic t in turn."""
    records = create_records("a", [10 * index], amount="invalid")
    records += create_records("a", range(10 * index + 1, 10 * index + 10))
    # One batch of the producer is in one epoch.
    kafka.run_command("open_producer", settings={"linger.ms": 1000})
    kafka.send_records("t", records, partition=index % 2)


def is_logged(cluster, content):
    """Return whether a log of the writer process w has `content`."""
    try:
        return any(path.is_file() and content in path.read_bytes() for path in cluster.directory.glob("w/**/*"))
    except FileNotFoundError:
        return False


def leave_unsaved_lines(cluster):
    leave_unsaved_records(cluster, functools.partial(append_batch, cluster))


def leave_unsaved_kafka_records(cluster):
    kafka = cluster.start_kafka()
    kafka.create_topic("t", replicas=[[1], [1]])
    leave_unsaved_records(cluster, functools.partial(send_batch, kafka), source=kafka.create_source("t"))


def leave_unsaved_records(cluster, add_batch, **job_keys):
    """Batch 0 is saved, batch 1 is in a prepared epoch, and batch 2 is only in the writer's log."""
    add_batch(0)
    cluster.submit_job("a", **job_keys)
    require_rows(cluster, "db.events", 9)
    require_rows(cluster, DEAD_LETTER_TABLE, 1)
    cluster.simulator.add_fault("commits", "COMMIT", "ERROR", 503, substring=match_row_count(18))
    add_batch(1)
    cluster.simulator.wait_for_fault("commits")
    cluster.simulator.add_fault("uploads", "PUT", "RESET")
    add_batch(2)
    wait_for_precondition(lambda: is_logged(cluster, b"a-29"), "record 29 in the writer's log")
    check_precondition(count_rows(cluster) == 9, "only batch 0 in the table")


def restart_job_from_beginning(cluster):
    """Two jobs of one name publish the same three dead letters."""
    cluster.submit_job("a")
    save_sequences(cluster, "a", range(3), amount="invalid")
    require_rows(cluster, DEAD_LETTER_TABLE, 3)
    pause_and_settle(cluster)
    cluster.run_command("job", "delete", "a")
    cluster.simulator.remove_properties("epochsink.watermark.a")
    cluster.submit_job("a")
    require_rows(cluster, DEAD_LETTER_TABLE, 6)


def submit_kafka_job(cluster):
    """The job skips tombstones. Its spec has the release's payload digest, and its topic is empty."""
    kafka = cluster.start_kafka()
    kafka.create_topic("t")
    cluster.submit_job("a", source=kafka.create_source("t", on_tombstone="skip"))
    cluster.require_epochs("a", 1)


def replay_dead_letters(cluster, *options):
    return cluster.try_command(
        "job", "replay-dead-letters", "a", "--catalog-properties", cluster.properties_file, *options
    )


def leave_deleted_jobs(cluster):
    """Job a has a replayed dead letter and an open one. Job b is deleted, and job c is retired. Each has 10 records."""
    cluster.start_writer("w2", {"b": 1, "c": 1}, launcher=harness.cluster.LAUNCHER)
    append_sequences(cluster, "a", [0], first=1)
    append_sequences(cluster, "a", [1], second=2)
    for job, first_sequence in {"a": 2, "b": 0, "c": 0}.items():
        cluster.submit_job(job, event_time_column="event_time")
        save_sequences(cluster, job, range(first_sequence, 10))
    require_rows(cluster, DEAD_LETTER_TABLE, 2)
    add_column(cluster, "first", LongType())
    replay_dead_letters(cluster)
    require_rows(cluster, "db.events", 29)
    cluster.run_command("job", "delete", "b")
    cluster.run_command("job", "delete", "c", "--retire")
    cluster.require_epochs("a", 3)


def replace_schema_file(cluster):
    """A dead letter has the field cents of the first schema file, and also decodes as the id of the second."""
    kafka = cluster.start_kafka()
    kafka.create_topic("t")

    def deploy_schema(command, **field_types):
        (cluster.directory / "event.avsc").write_text(json.dumps(define_record("Event", **field_types)))
        source = kafka.create_source("t", format="avro", schema_file="event.avsc")
        keys = {"columns": {"id": "long"}, "on_unknown_field": "dead_letter"}
        cluster.run_command("job", command, cluster.write_job_file("a", source=source, **keys))

    deploy_schema("submit", cents="long")
    kafka.send_records("t", [encode_avro({"cents": 500})])
    require_rows(cluster, DEAD_LETTER_TABLE, 1)
    deploy_schema("update", id="long")


def reuse_job_name(cluster):
    """Job a has published two dead letters in separate snapshots, and a successor with its name has published one."""
    cluster.submit_job("a")
    for sequence in range(2):
        save_sequences(cluster, "a", range(sequence, sequence + 1), amount="invalid")
        require_rows(cluster, DEAD_LETTER_TABLE, sequence + 1)
    cluster.run_command("job", "delete", "a")
    cluster.simulator.remove_properties("epochsink.watermark.a")
    append_sequences(cluster, "second", range(1), amount="invalid")
    cluster.submit_job("a", source={"type": "jsonl", "path": str(cluster.get_source_directory("second"))})
    require_rows(cluster, DEAD_LETTER_TABLE, 3)


def leave_unpublished_dead_letter(cluster):
    """Of two saved dead letters, only the first is in the dead-letter table."""
    cluster.submit_job("a")
    save_sequences(cluster, "a", range(1), amount="invalid")
    require_rows(cluster, DEAD_LETTER_TABLE, 1)
    cluster.simulator.add_fault("outage", "COMMIT", "ERROR", 500, substring="events_dead_letters/metadata")
    save_sequences(cluster, "a", range(1, 2), amount="invalid")
    cluster.simulator.wait_for_fault("outage")


class UnionTopic:
    """The topic t, whose Avro schema has grown from the record Charge to a union of Charge and Refund."""

    def __init__(self, cluster):
        self.kafka = cluster.start_kafka()
        registry = SchemaRegistry(cluster, f"{cluster.host}:9300")
        for names in (["Charge"], ["Charge", "Refund"]):
            schema = json.dumps([define_record(name, id="long") for name in names])
            self.header = registry.register_schema("t-value", "AVRO", schema)
        self.job_keys = {
            "columns": {"id": "long"},
            "on_unknown_field": "dead_letter",
            "source": self.kafka.create_source("t", format="avro", schema_registry_url=registry.url),
        }

    def send_records(self, charge_id, refund_id):
        values = [{"branch_index": 0, "id": charge_id}, {"branch_index": 1, "id": refund_id}]
        self.kafka.send_records("t", [self.header + encode_avro(value) for value in values])


def share_column_in_root_union(cluster):
    """A Charge and a Refund have filled the column id with 1 and 2."""
    topic = UnionTopic(cluster)
    topic.kafka.create_topic("t")
    cluster.submit_job("a", **topic.job_keys)
    topic.send_records(1, 2)
    require_rows(cluster, "db.events", 2)


SCENARIOS = {
    "unsaved": leave_unsaved_lines,
    "kafka-unsaved": leave_unsaved_kafka_records,
    "kafka-submitted": submit_kafka_job,
    "restarted-job": restart_job_from_beginning,
    "deleted-jobs": leave_deleted_jobs,
    "replaced-schema": replace_schema_file,
    "reused-job-name": reuse_job_name,
    "unpublished-dead-letter": leave_unpublished_dead_letter,
    "root-union": share_column_in_root_union,
}


def capture_release(scenario, version, launcher):
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    harness.simulator.LAUNCHER = harness.cluster.PREVIOUS_LAUNCHER
    harness.cluster.LAUNCHER = launcher = Path(launcher).resolve()
    with open_cluster(f"{version}-{scenario}", is_extracted=False) as cluster:
        check_precondition(version in cluster.try_command("--version").stdout, f"a launcher of release {version}")
        cluster.start_nodes("--bootstrap", launcher=launcher)
        cluster.start_writer("w", {"a": 1}, launcher=launcher)
        SCENARIOS[scenario](cluster)
        cluster.write_archive()


if __name__ == "__main__":
    capture_release(*sys.argv[1:])
