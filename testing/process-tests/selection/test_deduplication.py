"""Resent records become one row each, through kills, rescales, a lost coordinator state and damaged key files."""

import random
import shutil
import time

from pyarrow.fs import FileSelector

from harness.cluster import PREVIOUS_LAUNCHER
from harness.conditions import wait_for_precondition
from harness.records import append_records, append_sequences, create_records, get_source_file

PARTITION_COUNT = 4
WINDOW_MILLIS = 60_000


def read_sequences(cluster):
    return sorted(cluster.load_table().scan().to_arrow().column("sequence").to_pylist())


def list_key_files(cluster):
    namespace = cluster.load_table().location().removeprefix("s3://").rpartition("/")[0]
    files = cluster.simulator.open_storage().get_file_info(FileSelector(f"{namespace}/_epochsink", recursive=True))
    return [file.path for file in files if file.path.endswith(".keys")]


def require_settled_records(cluster, record_count):
    def count_records():
        status = cluster.get_status()
        assert status["phase"] != "failed", status
        return status["saved_row_count"] + status["dead_letter_count"] + status.get("duplicate_count", 0)

    wait_for_precondition(lambda: count_records() >= record_count, f"{record_count} settled records")


class ResendingProducer:
    """Each batch is 10 s later by its timestamps, and repeats events of the last 6 batches, up to the window's edge."""

    def __init__(self, kafka):
        self.kafka, self.batches, self.record_count, self.random = kafka, [], 0, random.Random(1)
        self.start_millis = int(time.time() * 1000) - 3_600_000

    def send_batch(self):
        first = 1200 * len(self.batches)
        # Distinct events have equal values in all other columns.
        events = create_records("a", range(first, first + 1200), event_time=None, amount=7, payload="scan")
        self.batches.append(events)
        records = events + [event for batch in self.batches[-7:] for event in self.random.sample(batch, 20)]
        timestamp_millis = self.start_millis + len(self.batches) * WINDOW_MILLIS // 6
        for partition in range(PARTITION_COUNT):
            part = [record for record in records if record["sequence"] % PARTITION_COUNT == partition]
            self.kafka.send_records("t", part, partition, timestamp_ms=timestamp_millis)
        self.record_count += len(records)


def test_kafka_resends_through_kills_and_rescales(cluster, kafka):
    kafka.create_topic("t", [(1,)] * PARTITION_COUNT)
    for name in ("w0", "w1"):
        cluster.start_writer(name, {"a": 2})
    deduplicate = {"key": ["source", "sequence"], "window": "60s"}
    cluster.submit_job("a", source=kafka.create_source("t"), writers=4, epoch_interval="200ms", deduplicate=deduplicate)
    producer = ResendingProducer(kafka)

    def kill_during_upload(name, substring):
        cluster.simulator.add_fault(substring, "PUT", "RESET", substring=substring)
        producer.send_batch()
        cluster.simulator.wait_for_fault(substring)
        cluster.kill_process(name)
        cluster.simulator.remove_fault(substring)
        cluster.restart_process(name)

    for inject_fault in (
        lambda: kill_during_upload("w0", ".keys"),
        lambda: cluster.run_command("job", "rescale", "a", "--writers=1"),
        # The writers keep the keys of an epoch that they have reported, and that is never saved.
        lambda: kill_during_upload("c0", ".pb.gz"),
        lambda: cluster.run_command("job", "rescale", "a", "--writers=3"),
        lambda: kill_during_upload("w1", ".avro"),
    ):
        for _ in range(3):
            producer.send_batch()
            require_settled_records(cluster, producer.record_count)
        inject_fault()
        producer.send_batch()
    require_settled_records(cluster, producer.record_count)

    event_count = 1200 * len(producer.batches)
    assert read_sequences(cluster) == list(range(event_count))
    assert cluster.get_status()["duplicate_count"] == producer.record_count - event_count
    assert cluster.read_metric("c0", "job_duplicate_records") == producer.record_count - event_count
    # The first batch has left the window.
    kafka.send_records("t", producer.batches[0][:1], timestamp_ms=producer.start_millis + 1_000_000)
    require_settled_records(cluster, producer.record_count + 1)
    assert cluster.get_status()["saved_row_count"] == event_count + 1
    assert cluster.run_audit().returncode == 0


def test_keys_outlive_the_coordinator_state_and_a_missing_key_file_stops_the_job(cluster):
    deduplicate = {"key": ["sequence"], "window": "1000 records"}
    bad_records = [{"source": "no key"}, {"sequence": 100, "amount": "text"}]
    append_records(get_source_file(cluster), [*create_records("a", range(100)), *bad_records])
    cluster.start_writer("w", {"a": 1})
    cluster.submit_job("a", deduplicate=deduplicate)
    require_settled_records(cluster, 102)
    replay_command = ["job", "replay-dead-letters", "a", "--catalog-properties", cluster.properties_file]
    wait_for_precondition(
        lambda: '"null_key"' in cluster.try_command(*replay_command, "--list").stdout, "a null_key dead letter"
    )
    replay = cluster.try_command(*replay_command)
    assert replay.returncode != 0
    assert "send the records to the source again" in replay.stdout

    for name in ("w", "c0"):
        cluster.kill_process(name)
        shutil.rmtree(cluster.directory / name)
        cluster.restart_process(name)
    cluster.wait_for_ready_nodes()
    append_records(get_source_file(cluster), create_records("a", range(50, 101)))
    cluster.submit_job("a", deduplicate=deduplicate)
    require_settled_records(cluster, 153)
    assert read_sequences(cluster) == list(range(101))

    cluster.kill_process("w")
    cluster.simulator.delete_object(min(list_key_files(cluster)))
    append_records(get_source_file(cluster), create_records("a", [0]))
    cluster.restart_process("w")
    cluster.require_status("a", phase="failed")
    assert "is missing, so resent records cannot be recognized" in cluster.get_status()["blocked_by"]
    assert ".keys is missing" in cluster.run_audit().stdout
    assert read_sequences(cluster) == list(range(101))


def test_catalog_restore_releases_the_keys_of_the_lost_epochs(cluster):
    deduplicate = {"key": ["sequence"], "window": "1000 records"}
    cluster.start_writer("w", {"a": 1})
    append_sequences(cluster, "a", range(10))
    cluster.submit_job("a", deduplicate=deduplicate)
    require_settled_records(cluster, 10)
    registration = {"name": "events", "metadata-location": cluster.load_table().metadata_location}
    append_sequences(cluster, "a", range(5, 20))
    require_settled_records(cluster, 25)

    # The writer keeps running, and has the keys of the lost epochs in its memory.
    cluster.kill_process("c0")
    cluster.simulator.send_request("DELETE", "v1/namespaces/db/tables/events?purgeRequested=false")
    cluster.simulator.send_request("POST", "v1/namespaces/db/register", json=registration)
    shutil.rmtree(cluster.directory / "c0")
    cluster.restart_process("c0")
    cluster.wait_for_ready_nodes()
    cluster.submit_job("a", deduplicate=deduplicate)
    require_settled_records(cluster, 25)

    assert read_sequences(cluster) == list(range(20))
    assert cluster.run_audit().returncode == 0


def test_writer_of_the_previous_release_is_refused(cluster):
    append_records(get_source_file(cluster), create_records("a", [0, 0]))
    cluster.submit_job("a", deduplicate={"key": ["sequence"], "window": "10 records"}, filter="value.amount >= 0")
    cluster.start_writer("old", {"a": 1}, launcher=PREVIOUS_LAUNCHER)
    wait_for_precondition(lambda: "deduplication" in cluster.read_log("old"), "a refusal that names the setting")
    assert "expressions" in cluster.read_log("old")
    assert cluster.get_status()["saved_row_count"] == 0

    cluster.start_writer("new", {"a": 1})
    require_settled_records(cluster, 2)
    assert read_sequences(cluster) == [0]


def test_invalid_settings_are_refused(cluster):
    for deduplicate, expected_error in (
        ({"key": ["sequenze"], "window": "10 records"}, "'sequenze', which is no column"),
        ({"key": ["sequence"], "window": "5m"}, "only Kafka records have timestamps"),
        ({"key": [], "window": "10 records"}, "expected from 1 to 16 different columns"),
    ):
        assert expected_error in cluster.try_submission("a", deduplicate=deduplicate).stdout
    cluster.submit_job("a", deduplicate={"key": ["sequence"], "window": "10 records"})
    job_file = cluster.write_job_file("a", deduplicate={"key": ["amount"], "window": "10 records"})
    assert "cannot change deduplicate.key" in cluster.try_command("job", "update", job_file).stdout
