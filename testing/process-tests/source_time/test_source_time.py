"""The source time beside new files, and the count of the rows that are saved behind it."""

import time
from datetime import datetime

import pytest

from harness.conditions import known_issue, wait_for_precondition, wait_until
from harness.records import (
    FIRST_EVENT_TIME,
    append_records,
    create_records,
    format_time,
    get_source_file,
    save_sequences,
    start_job,
)
from harness.tables import get_table_time


def save_events(cluster, event_seconds):
    """Append one record for each of `event_seconds` after FIRST_EVENT_TIME, in one write, and save them with job a."""
    records = [{"event_time": format_time(FIRST_EVENT_TIME + seconds)} for seconds in event_seconds]
    append_records(get_source_file(cluster), records)
    start_job(cluster, record_count=0, event_time_column="event_time")
    cluster.require_records("a", len(records))


def wait_for_source_time(cluster, min_seconds):
    """Wait until the source time is `min_seconds` or more after FIRST_EVENT_TIME."""
    wait_for_precondition(
        lambda: (get_table_time(cluster.load_table(), "source-time") or 0) >= FIRST_EVENT_TIME + min_seconds,
        f"a source time of {min_seconds} s",
    )


def test_rows_behind_two_fast_clocks_of_three_are_counted(cluster):
    save_events(cluster, [seconds + (3000 if seconds % 3 != 2 else 0) for seconds in range(600)])
    wait_for_source_time(cluster, 3598)

    append_records(get_source_file(cluster), create_records("a", [600, 3297, 3298, 3597, 3598]))
    cluster.require_records("a", 605)

    assert cluster.get_status()["late_rows"] == {"row_count": 4, "very_late_row_count": 2}
    assert cluster.read_metric("c0", "job_late_rows") == 4
    assert cluster.read_metric("c0", "job_very_late_rows") == 2


@known_issue()
def test_first_record_of_backfill_does_not_advance_source_time(cluster):
    save_events(cluster, [time.time() - FIRST_EVENT_TIME])
    wait_for_source_time(cluster, 0)

    save_sequences(cluster, "a", range(1, 600))

    assert get_table_time(cluster.load_table(), "source-time") < FIRST_EVENT_TIME + 600


def test_count_of_rows_behind_the_header_of_a_backfill_survives_a_resubmission(cluster):
    save_events(cluster, [time.time() - FIRST_EVENT_TIME])
    wait_for_source_time(cluster, 3600)
    save_sequences(cluster, "a", range(1, 600))

    cluster.run_command("job", "reset-source-time", "a")
    cluster.run_command("job", "delete", "a")
    cluster.submit_job("a", event_time_column="event_time")
    save_sequences(cluster, "a", range(600, 610))

    assert cluster.get_status()["late_rows"] == {"row_count": 599, "very_late_row_count": 599}
    assert wait_until(lambda: get_table_time(cluster.load_table(), "source-time") == FIRST_EVENT_TIME + 609, 30)


@pytest.mark.parametrize("interruption", ["pause", "outage"])
def test_source_time_does_not_pass_new_files_of_a_fast_export(cluster, interruption):
    start_job(cluster, event_time_column="event_time")
    wait_for_source_time(cluster, 9)

    if interruption == "pause":
        cluster.run_command("job", "pause", "a")
    else:
        cluster.simulator.add_fault("outage", "COMMIT", "ERROR", 503)
    for name in ("b", "c", "a"):
        time.sleep(0 if interruption == "pause" else 4)
        append_records(cluster.get_source_directory("a") / f"{name}.jsonl", create_records(name, range(10, 1000)))
    if interruption == "pause":
        cluster.run_command("job", "resume", "a")
    else:
        cluster.simulator.remove_fault("outage")
    wait_for_source_time(cluster, 999)

    for summary in (snapshot.summary for snapshot in cluster.load_table().snapshots()):
        text = summary.get("epochsink.table-source-time")
        if text and datetime.fromisoformat(text).timestamp() > FIRST_EVENT_TIME + 9:
            assert int(summary["total-records"]) == 10 + 3 * 990, f"the source time is {text}"
