"""Times how long a local cluster takes to save a backlog, for each shape of table and each launcher."""

import argparse
import itertools
import json
import random
import subprocess
import tempfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

JOB = "backlog"
POLL_INTERVAL_SECONDS = 0.1
DISTINCT_ROW_COUNT = 997


@dataclass(frozen=True)
class Shape:
    column_count: int
    partition_count: int
    process_count: int


def parse_counts(text: str) -> list[int]:
    return [int(count) for count in text.split(",")]


def parse_launcher(text: str) -> tuple[str, Path]:
    name, path = text.split("=", 1)
    return name, Path(path).resolve()


def write_job_file(path: Path, shape: Shape) -> None:
    columns = {"id": "long"} | {f"c{index}": "string" for index in range(1, shape.column_count)}
    job = {
        "name": JOB,
        "table": f"benchmark.{JOB}",
        "columns": columns,
        "partition_by": [f"bucket({shape.partition_count}, id)"] if shape.partition_count > 1 else [],
        "writers": shape.process_count,
        "source": {"type": "jsonl", "path": "source"},
    }
    path.write_text(json.dumps(job))


def create_backlogs(shape: Shape, row_count: int) -> list[str]:
    """Returns the lines of one source file for each process."""
    generator = random.Random(1)
    values = [
        "".join(f',"c{index}":"v{generator.randrange(1_000_000)}"' for index in range(1, shape.column_count))
        for _ in range(DISTINCT_ROW_COUNT)
    ]
    return [
        "".join(
            f'{{"id":{row}{values[row % DISTINCT_ROW_COUNT]}}}\n'
            for row in range(first_row, row_count, shape.process_count)
        )
        for first_row in range(shape.process_count)
    ]


def wait_for_rows(status_url: str, row_count: int, timeout_seconds: float) -> dict[str, Any]:
    """Returns the job's status once it has saved row_count rows, or at the timeout."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + timeout_seconds
    while True:
        with opener.open(status_url, timeout=30) as response:
            status: dict[str, Any] = json.load(response)
        if int(status["saved_row_count"]) >= row_count or time.monotonic() > deadline:
            return status
        time.sleep(POLL_INTERVAL_SECONDS)


def measure_backlog(launcher: Path, shape: Shape, row_count: int, timeout_seconds: float, directory: Path) -> str:
    """Returns the saved rows, the seconds, and the counts of epochs, files and rounds, as cells of a table."""
    source_files = [directory / "source" / f"{index}.jsonl" for index in range(shape.process_count)]
    source_files[0].parent.mkdir()
    for index, file in enumerate(source_files):
        file.write_text(f'{{"id":{-1 - index}}}\n')
    write_job_file(directory / "job.yaml", shape)
    backlogs = create_backlogs(shape, row_count)
    cluster_option = f"--dir={directory / 'cluster'}"
    options = [cluster_option, f"--job={directory / 'job.yaml'}", f"--writer-processes={shape.process_count}"]
    try:
        subprocess.run([launcher, "cluster", "up", *options], check=True, stdout=subprocess.DEVNULL)
        port = json.loads((directory / "cluster" / "cluster.json").read_text())["ports"]["c0-http"]
        status_url = f"http://127.0.0.1:{port}/api/jobs/{JOB}"
        before = wait_for_rows(status_url, shape.process_count, timeout_seconds)
        start = time.monotonic()
        for file, backlog in zip(source_files, backlogs, strict=True):
            with file.open("a") as output:
                output.write(backlog)
        after = wait_for_rows(status_url, shape.process_count + row_count, timeout_seconds)
        seconds = time.monotonic() - start
    finally:
        subprocess.run([launcher, "cluster", "down", cluster_option], check=True, stdout=subprocess.DEVNULL)
    epochs = [epoch for epoch in after["recent_epochs"] if int(epoch["epoch"]) > int(before["saved_epoch"])]
    saved_count = int(after["saved_row_count"]) - int(before["saved_row_count"])
    file_count = sum(int(epoch["file_count"]) for epoch in epochs)
    round_count = int(after["round"]) - int(before["round"])
    return f"{saved_count} of {row_count} | {seconds:.1f} | {len(epochs)} | {file_count} | {round_count}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("launchers", nargs="+", type=parse_launcher, metavar="NAME=LAUNCHER")
    parser.add_argument("--columns", type=parse_counts, default="10,100,1000", help="column counts")
    parser.add_argument("--partitions", type=parse_counts, default="1,64,1000", help="bucket counts")
    parser.add_argument("--processes", type=parse_counts, default="1,6", help="counts of writer processes")
    parser.add_argument("--values", type=int, default=12_000_000, help="rows times columns of each backlog")
    parser.add_argument("--timeout", type=float, default=120, help="seconds after which a run is ended")
    arguments = parser.parse_args()
    print("| Columns | Partitions | Processes | Build | Saved rows | Seconds | Epochs | Files | Rounds |")
    print("|---" * 9 + "|")
    for counts in itertools.product(arguments.columns, arguments.partitions, arguments.processes):
        shape = Shape(*counts)
        row_count = arguments.values // shape.column_count
        for name, launcher in arguments.launchers:
            with tempfile.TemporaryDirectory() as directory:
                try:
                    result = measure_backlog(launcher, shape, row_count, arguments.timeout, Path(directory))
                except (OSError, subprocess.CalledProcessError) as error:
                    result = f"failed: {error} | | | |"
            print(f"| {' | '.join(map(str, counts))} | {name} | {result} |", flush=True)


if __name__ == "__main__":
    main()
