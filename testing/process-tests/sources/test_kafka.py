"""Kafka sources."""

import itertools
import math
import time

import pytest

from harness.conditions import wait_for_precondition, wait_until
from harness.kafka import Kafka
from harness.records import create_records, format_time
from harness.tables import get_table_time


def start_kafka_job(cluster, kafka, record_count, *writer_options, **source_keys):
    """Start job a on the existing topic t, and save `record_count` records."""
    cluster.start_writer("wa", {"a": 1}, *writer_options)
    kafka.send_records("t", create_records("t", range(record_count)))
    cluster.submit_job("a", source=kafka.create_source("t", **source_keys))
    cluster.require_records("a", record_count)


def has_saved_through_passed_rows(cluster, row_count, timeout_seconds):
    """Return whether the saved-through time passes the time of the call before the table has `row_count` rows."""
    call_time, is_passed = time.time(), False

    def is_decided():
        nonlocal is_passed
        table = cluster.load_table()
        is_saved = int(table.current_snapshot().summary["total-records"]) >= row_count
        is_passed = not is_saved and get_table_time(table, "saved-through") > call_time
        return is_saved or is_passed

    wait_until(is_decided, timeout_seconds, 0.1)
    return is_passed


def test_deposed_leader_does_not_advance_saved_through_time(cluster):
    kafka = Kafka(cluster, 3)
    kafka.create_topic("t", [[1, 2, 3]], {"min.insync.replicas": 2})
    start_kafka_job(cluster, kafka, 50)
    kafka.isolate_first_broker()
    kafka.send_records("t", create_records("t", range(50, 100)))
    assert not has_saved_through_passed_rows(cluster, 100, 30)


def test_consumer_leaves_deposed_leader(cluster):
    kafka = Kafka(cluster, 3)
    kafka.create_topic("t", [[1, 2, 3]], {"min.insync.replicas": 2})
    (cluster.directory / "client.properties").write_text("metadata.max.age.ms=5000\n")
    # With one bootstrap server, the consumer has a connection to no other broker.
    start_kafka_job(cluster, kafka, 50, "--kafka-properties=client.properties", bootstrap_servers=kafka.addresses[1])
    kafka.isolate_first_broker()
    kafka.send_records("t", create_records("t", range(50, 100)))
    assert cluster.wait_for_records("a", 100, 30)["saved_row_count"] == 100


def test_start_time_is_resolved_without_a_deposed_leader(cluster):
    kafka = Kafka(cluster, 3)
    kafka.create_topic("t", [[1, 2, 3]], {"min.insync.replicas": 2})
    kafka.send_records("t", create_records("t", range(50)))
    kafka.isolate_first_broker()
    kafka.send_records("t", create_records("t", range(50, 100)))
    # Record times have milliseconds.
    start_time = math.ceil(time.time()) + 1
    wait_for_precondition(lambda: time.time() > start_time, "the start time")
    kafka.send_records("t", create_records("t", range(100, 110)))
    start_from = {"timestamp": format_time(start_time)}

    # The admin client of each process selects its brokers at random. Its fetch client first asks the deposed leader.
    for job in "abc":
        cluster.start_writer(job, {job: 1})
        source = kafka.create_source("t", bootstrap_servers=kafka.addresses[1], start_from=start_from)
        cluster.submit_job(job, f"db.{job}", source=source)
    for job in "abc":
        status = cluster.wait_for_records(job, 10, 90)
        assert status["phase"] != "failed", status
        assert sorted(cluster.load_table(f"db.{job}").scan().to_arrow()["sequence"].to_pylist()) == [*range(100, 110)]


def test_new_topic_is_found_beside_a_fenced_broker(cluster):
    kafka = Kafka(cluster, 3)
    kafka.isolate_first_broker()
    kafka.create_topic("t", [[2, 3]])
    kafka.send_records("t", create_records("t", range(10)))
    source = kafka.create_source("t", bootstrap_servers=kafka.addresses[1])

    # The admin client of each process selects its broker at random.
    for job in "abcd":
        cluster.start_writer(job, {job: 1})
        cluster.submit_job(job, f"db.{job}", source=source)
    for job in "abcd":
        status = cluster.wait_for_records(job, 10, 90)
        assert status["saved_row_count"] == 10, status


def test_added_partition_holds_saved_through_time_beside_stale_broker(cluster):
    kafka = Kafka(cluster, 3)
    kafka.create_topic("t", [[2]])
    start_kafka_job(cluster, kafka, 10, bootstrap_servers=kafka.addresses[1])
    kafka.isolate_first_broker()
    # The writer's admin client selects its broker at random for each request.
    for partition in range(1, 16):
        kafka.add_partition("t", partition)
        kafka.send_records("t", create_records(f"p{partition}", range(10)), partition)
        assert not has_saved_through_passed_rows(cluster, 10 * (partition + 1), 10)


def test_job_reads_its_first_record_after_its_bootstrap_broker_has_stopped(cluster):
    kafka = Kafka(cluster, 3)
    kafka.create_topic("t", [[2, 3]])
    cluster.start_writer("wa", {"a": 1})
    cluster.submit_job("a", source=kafka.create_source("t", bootstrap_servers=kafka.addresses[1]))
    wait_for_precondition(lambda: cluster.get_status("a").get("saved_through_unix_ms"), "a saved-through time")
    cluster.kill_process("kafka1")
    kafka.send_records("t", create_records("t", range(20)))
    assert cluster.wait_for_records("a", 20, 40)["saved_row_count"] == 20


def test_timestamp_searches_delay_no_other_job(cluster, kafka):
    topics, start_from = [f"t{index}" for index in range(10)], {"timestamp": format_time(time.time() - 60)}
    kafka.begin_transaction()
    for topic in topics:
        kafka.create_topic(topic)
        kafka.send_records(topic, create_records(topic, range(10)), producer="transactional")
    kafka.create_topic("b")
    cluster.start_writer("w", {"a": 1, "b": 1})
    cluster.submit_job("b", "db.other", source=kafka.create_source("b"))
    cluster.submit_job("a", source=kafka.create_source(topics, start_from=start_from))
    for partition in (1, 2, 3):
        kafka.add_partition("b", partition)
        kafka.send_records("b", create_records("b", range(10)), partition)
        assert cluster.wait_for_records("b", 10 * partition, 10)["saved_row_count"] == 10 * partition


def does_pool_survive_backlog(cluster, kafka, job_count, record_count):
    """Read topic t with `job_count` jobs, in one process with the heap of 512 MB that docs/records.md names."""
    jobs = [f"job{index}" for index in range(job_count)]
    for batch in itertools.batched(jobs, 10, strict=False):
        paths = [
            cluster.write_job_file(job, f"db.{job}", source=kafka.create_source("t"), pool="main") for job in batch
        ]
        cluster.run_command("job", "submit", *paths)
    cluster.start_pool_process("w", f"--max-log-bytes={16 << 20}", java_options="-Xmx512m")

    def is_finished(job):
        status = cluster.get_status(job)
        return status["phase"] == "failed" or status["saved_row_count"] + status["dead_letter_count"] >= record_count

    return wait_until(lambda: cluster.has_exited("w") or all(map(is_finished, jobs)), 120) and not cluster.has_exited(
        "w"
    )


@pytest.mark.time_limit
def test_large_batches_do_not_exhaust_heap(cluster):
    """Ten jobs read two batches of 60 MB."""
    max_bytes = 64_000_000
    kafka = Kafka(cluster, settings={"message.max.bytes": max_bytes})
    kafka.create_topic("t")
    kafka.run_command(
        "open_producer",
        settings={
            "batch.size": max_bytes - 1_000_000,
            "max.request.size": max_bytes,
            "buffer.memory": max_bytes,
            "linger.ms": 60_000,
        },
    )
    for _ in range(2):
        kafka.send_records("t", create_records("t", [0], payload="x" * 100_000), copy_count=600)
    assert does_pool_survive_backlog(cluster, kafka, 10, 1200)


@pytest.mark.time_limit
def test_many_jobs_on_one_topic_do_not_exhaust_heap(cluster):
    kafka = Kafka(cluster, 3)
    kafka.create_topic("t", [[1 + partition % 3] for partition in range(12)])
    for partition in range(12):
        kafka.send_records("t", create_records("t", [0], payload="x" * 10_000), partition, copy_count=400)
    assert does_pool_survive_backlog(cluster, kafka, 100, 4800)
