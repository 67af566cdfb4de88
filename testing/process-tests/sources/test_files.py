"""JSON Lines sources."""

import os

from harness.conditions import wait_for_precondition, wait_until
from harness.records import (
    append_sequences,
    format_lines,
    get_source_file,
    publish_file,
    start_job,
)
from harness.tables import count_rows


def test_job_without_slices_names_ignored_files(cluster):
    publish_file(cluster.get_source_directory("a") / "export.json", format_lines("export", range(10)))
    cluster.start_writer("wa", {"a": 1})
    cluster.submit_job("a")
    assert wait_until(lambda: "export.json" in cluster.get_status()["blocked_by"], 25)


def test_writer_with_missing_locale_reads_directory(cluster):
    cluster.start_writer("wa", {"a": 1})
    cluster.restart_process("wa", {"LC_ALL": "", "LC_CTYPE": "", "LANG": "xx_XX.UTF-8"})
    append_sequences(cluster, "a", range(10))
    publish_file(cluster.get_source_directory("a") / os.fsdecode("Übersicht.txt".encode()), b"text\n")
    cluster.submit_job("a")
    assert cluster.wait_for_records("a", 10, 20)["saved_row_count"] == 10


def test_saved_files_can_be_deleted_and_are_not_saved_again(cluster):
    start_job(cluster)
    directory, archived_path = cluster.get_source_directory("a"), cluster.directory / "archived.jsonl"

    get_source_file(cluster).rename(archived_path)
    wait_for_precondition(lambda: "was removed after all" in cluster.read_log("wa"), "the verification of the removal")
    for index in range(1, 3):
        publish_file(directory / f"{index}.jsonl", format_lines(f"a{index}", range(10)))
        assert cluster.wait_for_records("a", 10 + 10 * index, 30)["saved_row_count"] == 10 + 10 * index

    # Only the ledger keeps the removal for a job that is submitted again, and for its new writer.
    cluster.run_command("job", "delete", "a")
    cluster.restart_process("wa")
    archived_path.rename(directory / "returned.jsonl")
    publish_file(directory / "3.jsonl", format_lines("a3", range(10)))
    cluster.submit_job("a")

    assert cluster.wait_for_records("a", 40, 30)["saved_row_count"] == 40
    assert wait_until(lambda: "returned.jsonl is not read" in cluster.get_status()["blocked_by"], 30)
    assert count_rows(cluster) == 40
