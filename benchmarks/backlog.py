"""Times how long a local cluster takes to save a backlog, for each shape of table and each launcher."""

import argparse
import contextlib
import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

JOB = "backlog"
POLL_INTERVAL_SECONDS = 0.1
DISTINCT_ROW_COUNT = 997
EPOCH_INTERVAL_SECONDS = 1.0
INITIAL_LINE_COUNT = 3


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


def read_status(status_url: str) -> dict[str, Any]:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(status_url, timeout=30) as response:
        status: dict[str, Any] = json.load(response)
    return status


def wait_for_rows(status_url: str, row_count: int, timeout_seconds: float) -> dict[str, Any]:
    """Returns the job's status once it has saved row_count rows, or at the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        status = read_status(status_url)
        if int(status["saved_row_count"]) >= row_count or time.monotonic() > deadline:
            return status
        time.sleep(POLL_INTERVAL_SECONDS)


def wait_for_mid_epoch(status: dict[str, Any]) -> None:
    """Waits until half of an epoch has passed, so that the time to the first close is the same in every run."""
    close_seconds = int(status["recent_epochs"][-1]["scheduled_close_unix_ms"]) / 1000
    time.sleep((close_seconds + EPOCH_INTERVAL_SECONDS / 2 - time.time()) % EPOCH_INTERVAL_SECONDS)


def append_lines(files: list[Path], texts: list[str]) -> None:
    for file, text in zip(files, texts, strict=True):
        with file.open("a") as output:
            output.write(text)


def read_peak_megabytes(cluster: dict[str, Any], role: str) -> int:
    """Returns the largest peak RSS of the cluster's processes with role. It fails if one of them has exited."""
    statuses = [Path(f"/proc/{entry['pid']}/status") for entry in cluster["processes"] if entry["role"] == role]
    return max(int(status.read_text().split("VmHWM:")[1].split()[0]) for status in statuses) // 1024


@contextlib.contextmanager
def run_store(launcher: Path, directory: Path) -> Iterator[Path]:
    """Runs the table simulator, and yields its file of catalog properties."""
    properties = directory / "catalog.properties"
    options = [f"--data-directory={directory / 'store'}", f"--properties-file={properties}", "--listen=127.0.0.1:0"]
    with (
        (directory / "store.log").open("w") as log,
        subprocess.Popen([launcher, "table-sim", *options], stdout=log, stderr=log) as process,
    ):
        try:
            while not properties.exists():
                if process.poll() is not None:
                    raise subprocess.CalledProcessError(process.returncode, process.args)
                time.sleep(POLL_INTERVAL_SECONDS)
            yield properties
        finally:
            process.kill()


@contextlib.contextmanager
def run_cluster(launcher: Path, directory: Path, options: list[str]) -> Iterator[dict[str, Any]]:
    """Runs a coordinator and the writers, and yields the content of cluster.json."""
    directory_option = f"--dir={directory}"
    try:
        subprocess.run([launcher, "cluster", "up", directory_option, *options], check=True, stdout=subprocess.DEVNULL)
        yield json.loads((directory / "cluster.json").read_text())
    finally:
        subprocess.run([launcher, "cluster", "down", directory_option], check=True, stdout=subprocess.DEVNULL)


def measure_backlog(launcher: Path, shape: Shape, arguments: argparse.Namespace, directory: Path) -> str:
    """Returns the cells of a table row, from the saved rows on."""
    row_count = arguments.values // shape.column_count
    source_files = [directory / "source" / f"{index}.jsonl" for index in range(shape.process_count)]
    source_files[0].parent.mkdir()
    first_lines = [f'{{"id":{-1 - index}}}\n' for index in range(shape.process_count)]
    append_lines(source_files, first_lines)
    write_job_file(directory / "job.yaml", shape)
    # A rename adds the whole backlog at once. Appending it takes longer than an epoch on some machines.
    extended_files = [directory / file.name for file in source_files]
    append_lines(extended_files, [INITIAL_LINE_COUNT * line for line in first_lines])
    append_lines(extended_files, create_backlogs(shape, row_count))
    options = [f"--job={directory / 'job.yaml'}", f"--writer-processes={shape.process_count}"]
    with (
        run_store(arguments.launchers[-1][1], directory) as properties,
        run_cluster(launcher, directory / "cluster", [*options, f"--catalog-properties={properties}"]) as cluster,
    ):
        status_url = f"http://127.0.0.1:{cluster['ports']['c0-http']}/api/jobs/{JOB}"
        wait_for_rows(status_url, shape.process_count, arguments.timeout)
        # The first epoch closes at the alignment. These close on schedule, and keep the job from becoming idle.
        for line_count in range(2, INITIAL_LINE_COUNT + 1):
            append_lines(source_files, first_lines)
            before = wait_for_rows(status_url, line_count * shape.process_count, arguments.timeout)
        wait_for_mid_epoch(before)
        start = time.monotonic()
        for extended_file, file in zip(extended_files, source_files, strict=True):
            extended_file.replace(file)
        after = wait_for_rows(status_url, INITIAL_LINE_COUNT * shape.process_count + row_count, arguments.timeout)
        seconds = time.monotonic() - start
        # The step times of an epoch appear in the status later than its rows.
        time.sleep(EPOCH_INTERVAL_SECONDS)
        recent_epochs = read_status(status_url)["recent_epochs"]
        memory = f"{read_peak_megabytes(cluster, 'writer')}, {read_peak_megabytes(cluster, 'coordinator')}"
    epoch_numbers = range(int(before["saved_epoch"]) + 1, int(after["saved_epoch"]) + 1)
    epochs = [epoch for epoch in recent_epochs if int(epoch["epoch"]) in epoch_numbers and int(epoch["row_count"]) > 0]
    if arguments.verbose:
        print(*map(json.dumps, epochs), sep="\n", file=sys.stderr)
    saved_count = int(after["saved_row_count"]) - int(before["saved_row_count"])
    file_count = sum(int(epoch["file_count"]) for epoch in epochs)
    round_count = int(after["round"]) - int(before["round"])
    return f"{saved_count} of {row_count} | {seconds:.1f} | {len(epochs)} | {file_count} | {round_count} | {memory}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument(
        "launchers", nargs="+", type=parse_launcher, metavar="NAME=LAUNCHER", help="all use the store of the last"
    )
    parser.add_argument("--columns", type=parse_counts, default="10,100,1000", help="column counts")
    parser.add_argument("--partitions", type=parse_counts, default="1,64,1000", help="bucket counts")
    parser.add_argument("--processes", type=parse_counts, default="1,6", help="counts of writer processes")
    parser.add_argument("--values", type=int, default=12_000_000, help="rows times columns of each backlog")
    parser.add_argument("--timeout", type=float, default=120, help="seconds after which a run is ended")
    parser.add_argument("--verbose", action="store_true", help="print each epoch's step times to standard error")
    arguments = parser.parse_args()
    headings = ["Columns", "Partitions", "Processes", "Build", "Saved rows", "Seconds", "Epochs", "Files", "Rounds"]
    headings.append("Peak RSS of a writer and the coordinator, MB")
    print(f"| {' | '.join(headings)} |\n{'|---' * len(headings)}|")
    for counts in itertools.product(arguments.columns, arguments.partitions, arguments.processes):
        for name, launcher in arguments.launchers:
            with tempfile.TemporaryDirectory() as directory:
                try:
                    result = measure_backlog(launcher, Shape(*counts), arguments, Path(directory))
                except (OSError, subprocess.CalledProcessError) as error:
                    result = f"failed: {error} | | | | |"
            print(f"| {' | '.join(map(str, counts))} | {name} | {result} |", flush=True)


if __name__ == "__main__":
    main()
