"""JSON Lines sources."""

import os

from harness.conditions import wait_until
from harness.records import (
    append_sequences,
    format_lines,
    publish_file,
)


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
