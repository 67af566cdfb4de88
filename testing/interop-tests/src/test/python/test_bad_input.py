"""Bad records and damaged source files."""

import json

from cluster import JOB, TABLE, Cluster, wait_until
from feeder import COLUMNS, Feeder, assert_prefixes, create_row


def test_saves_each_dead_letter_once_through_kills(cluster: Cluster) -> None:
    job_file = cluster.write_job(COLUMNS)
    with Feeder(cluster, adds_bad_records=True) as feeder:
        cluster.start(job_file)
        for process_id in ["w0", "c0"]:
            cluster.wait_for_rows(feeder.row_count)
            cluster.kill_process(process_id)
            cluster.start(job_file)
        cluster.wait_for_rows(feeder.row_count)

    rows = cluster.wait_for_rows(feeder.row_count).scan().to_arrow().to_pylist()
    assert len(rows) == feeder.row_count
    assert_prefixes((row["depot"], row["sequence"]) for row in rows)

    expected_records = []
    for path in cluster.source_directory.iterdir():
        offset = 0
        for line in path.read_bytes().splitlines():
            if json.loads(line)["amount_cents"] == "unknown":
                expected_records.append((JOB, path.name, offset, line))
            offset += len(line) + 1
    dead_letter_table = cluster.load_table(f"{TABLE}_dead_letters")
    wait_until(lambda: dead_letter_table.refresh().scan().count() >= len(expected_records), "all dead letters")
    dead_letters = dead_letter_table.scan().to_arrow().to_pylist()
    records = [(row["job"], row["slice_name"], row["source_offset"], row["raw_bytes"]) for row in dead_letters]
    assert sorted(records) == sorted(expected_records)
    assert all("amount_cents" in row["reason"] for row in dead_letters)
    wait_until(lambda: cluster.get_status()["dead_letter_count"] == len(expected_records), "the status counts them")


def test_stops_at_a_bad_record_and_names_its_file_and_line(cluster: Cluster) -> None:
    cluster.append_rows("depot.jsonl", [create_row(0, 0)])
    cluster.start(cluster.write_job(COLUMNS, on_bad_record="fail"))
    cluster.wait_for_rows(1)
    cluster.append_bytes("depot.jsonl", b'\r\n{"depot": 0, "colour": "red"}\n')

    failure = cluster.wait_for_failure()
    assert "depot.jsonl, line 3" in failure
    assert "colour" in failure
    assert cluster.load_table().scan().count() == 1


def test_stops_at_a_truncated_file_and_resumes_once_it_is_restored(cluster: Cluster) -> None:
    cluster.append_rows("depot.jsonl", [create_row(0, 0), create_row(0, 1)])
    cluster.start(cluster.write_job(COLUMNS))
    cluster.wait_for_rows(2)
    (cluster.source_directory / "depot.jsonl").write_bytes(b"")
    assert "depot.jsonl was truncated" in cluster.wait_for_failure()

    cluster.append_rows("depot.jsonl", [create_row(0, sequence) for sequence in range(3)])
    cluster.run_job_command("resume", JOB)
    assert sorted(cluster.wait_for_rows(3).scan().to_arrow()["sequence"].to_pylist()) == [0, 1, 2]
