"""A restored broker whose new log has no committed record at the offset of the job's last record."""

import shutil
import signal
import time

import pytest

from harness.conditions import known_issue, wait_until
from harness.records import create_records


def restart_broker(cluster, kafka, action):
    cluster.kill_process("kafka1", signal.SIGTERM)
    action()
    cluster.restart_process("kafka1")
    kafka.wait_for_partition("t")
    kafka.run_command("open_producer")


def send_aborted_records(kafka, record_count):
    kafka.begin_transaction()
    kafka.send_records("t", create_records("aborted", range(record_count)), producer="transactional")
    # A new producer with the same transactional id aborts the open transaction.
    kafka.begin_transaction()


@known_issue(seconds=70, strict=False)
@pytest.mark.parametrize("abort_phase", ["before_restore", "after_restore"])
def test_restored_broker_with_aborted_transaction_stops_job(cluster, kafka, abort_phase):
    data_directory, backup_directory = cluster.directory / "kafka1", cluster.directory / "backup"

    def restore_backup():
        shutil.rmtree(data_directory)
        shutil.copytree(backup_directory, data_directory)

    kafka.create_topic("t")
    cluster.start_writer("w", {"a": 1})
    kafka.send_records("t", create_records("old", range(50)))
    restart_broker(cluster, kafka, lambda: shutil.copytree(data_directory, backup_directory))
    kafka.send_records("t", create_records("old", range(50, 100)))
    if abort_phase == "before_restore":
        send_aborted_records(kafka, 1100)
    cluster.submit_job("a", source=kafka.create_source("t"))
    cluster.require_records("a", 100)
    cluster.require_epochs("a", 3)
    cluster.run_command("job", "pause", "a")
    time.sleep(3)
    restart_broker(cluster, kafka, restore_backup)
    # The aborted record and its marker get the offsets 98 and 99. The job's last record had offset 99.
    first_count = 48
    kafka.send_records("t", create_records("new", range(first_count)))
    if abort_phase == "after_restore":
        send_aborted_records(kafka, 1)
    kafka.send_records("t", create_records("new", range(first_count, 1300)))
    cluster.run_command("job", "resume", "a")
    wait_until(lambda: cluster.get_status()["phase"] == "failed", 20)
    status = cluster.get_status()
    print("STATUS", status["phase"], status["saved_row_count"], "of 1400", status["blocked_by"])
    assert "was truncated" in status["blocked_by"]
