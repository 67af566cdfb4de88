"""P9: a fault or a load of one job must not delay the records of another."""

import contextlib
import fcntl
import itertools
import signal
import time

import pytest

from harness.conditions import known_issue, wait_for_precondition, wait_until
from harness.records import (
    Producer,
    append_records,
    append_sequences,
    create_records,
    format_lines,
    get_source_file,
    save_sequences,
)


@pytest.fixture
def start_other_job(cluster):
    """Return a function that starts job b with steady input, in a process that also has a writer of job a."""

    def start(table="db.events", java_options="", **keys):
        cluster.start_writer("w", {"a": 1, "b": 1}, java_options=java_options)
        producer = Producer(cluster, "b", file_count=4, batch_size=1)
        cluster.submit_job("b", table, **keys)
        cluster.require_progress("b")
        return producer

    return start


@known_issue(seconds=50, strict=False)
def test_hung_schema_change_delays_no_other_job(cluster, start_other_job):
    # With a fixed commit latency no hedge gains anything, and the committer stops hedging after 48 calls.
    cluster.simulator.set_latency("commit_latency", 100, 100)
    producer = start_other_job()
    cluster.submit_job("a", on_unknown_field="add_column")
    save_sequences(cluster, "a", range(5))
    wait_until(lambda: "one call at a time" in cluster.run_command("table", "status", "db.events"), 100, 3)
    cluster.simulator.add_fault("schema", "COMMIT", "HOLD", substring="add-schema")
    append_sequences(cluster, "a", [5], new_field=1)
    assert producer.measure_longest_wait(45, 10) <= 10


@known_issue(seconds=65, strict=False)
def test_added_columns_starve_no_other_job(cluster, start_other_job):
    """Job a adds a column every 3 s. Job b has one bad record."""
    producer, sequences = start_other_job(epoch_interval="6s"), itertools.count()
    cluster.submit_job("a", on_unknown_field="add_column")
    cluster.start_loop(lambda: append_sequences(cluster, "a", [0], **{f"key_{next(sequences)}": 1}), 3)
    time.sleep(8)
    append_records(producer.directory / "0.jsonl", create_records("bad", [0], amount="n/a"))
    assert producer.measure_longest_wait(60, 30) <= 30


@pytest.mark.duration(30)
def test_hung_source_file_delays_no_other_job(cluster, start_other_job):
    producer = start_other_job("db.other")
    cluster.submit_job("a")
    save_sequences(cluster, "a", range(1))
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with get_source_file(cluster).open("ab", buffering=0) as file:

        def try_lease():
            with contextlib.suppress(BlockingIOError):
                return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0

        # The writer's open() waits for the lease for 45 s, as it would on a hung network file system.
        wait_for_precondition(try_lease, "a lease of the file")
        file.write(format_lines("a", [1]))
        assert producer.measure_longest_wait(30, 10) <= 10
