"""Backlogs that make records wait for longer than the 10 s of P9.

Each upload takes a fixed time, so the waits have a lower bound that no machine's speed changes.
"""

import time

from harness.cluster import COLUMNS
from harness.conditions import known_issue, wait_for_precondition
from harness.records import (
    FIRST_EVENT_TIME,
    append_sequences,
    create_records,
    encode_lines,
    format_time,
    publish_file,
    start_job,
)

MAX_WAIT_SECONDS = 10


def start_backlog(cluster, records, put_millis):
    """Return the monotonic time from which the job can upload `records`, which are in a file of their own."""
    cluster.simulator.set_latency("put_latency", put_millis, put_millis)
    cluster.simulator.add_fault("data", "PUT", "HOLD", substring=".parquet")
    publish_file(cluster.get_source_directory("a") / "backlog.jsonl", encode_lines(records))
    cluster.simulator.wait_for_fault("data")
    start_seconds = time.monotonic()
    cluster.simulator.remove_fault("data")
    return start_seconds


@known_issue()
def test_backfill_delays_no_live_record(cluster):
    """The live record waits for epochs of about 1,000 files."""
    start_job(cluster, partition_by=["hour(event_time)"])
    hours = (format_time(FIRST_EVENT_TIME - 3600 * index) for index in range(2160, 0, -1))
    records = [record for hour in hours for record in create_records("backfill", range(10), event_time=hour)]
    start_backlog(cluster, records, put_millis=1000)

    start_seconds = time.monotonic()
    append_sequences(cluster, "a", range(10, 11))
    wait_for_precondition(
        lambda: cluster.load_table().scan(row_filter="payload = 'a-10'").to_arrow().num_rows, "the live record"
    )

    assert time.monotonic() - start_seconds <= MAX_WAIT_SECONDS


@known_issue()
def test_wide_bucketed_backlog_is_saved_in_time(cluster):
    """The byte limit of an epoch starts small, so the backlog takes four epochs where two would hold it."""
    extra_values = {f"extra_{index}": index for index in range(95)}
    start_job(cluster, columns=COLUMNS | dict.fromkeys(extra_values, "long"), partition_by=["bucket(64, sequence)"])

    start_seconds = start_backlog(cluster, create_records("backlog", range(60_000), **extra_values), put_millis=2200)
    cluster.require_records("a", 60_010)

    assert time.monotonic() - start_seconds <= MAX_WAIT_SECONDS
