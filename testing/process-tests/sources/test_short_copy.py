"""A copy of a JSON Lines file that is too short to tell from a distinct file with the same header."""

import shutil

from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, known_issue
from harness.records import get_source_file, save_sequences, start_job
from harness.tables import count_rows


@known_issue()
def test_second_job_does_not_save_a_copy_of_three_lines(cluster):
    start_job(cluster, record_count=0)
    save_sequences(cluster, "a", range(3), payload="x" * 900)
    cluster.start_writer("wb", {"b": 1})
    shutil.copy(get_source_file(cluster), cluster.get_source_directory("b") / "export.jsonl")
    cluster.submit_job("b")

    cluster.wait_for_records("b", 3, PRECONDITION_TIMEOUT_SECONDS)

    assert count_rows(cluster) == 3
