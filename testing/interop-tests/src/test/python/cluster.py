"""A local epochsink cluster with one JSON Lines job, driven only through the launcher and cluster.json."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any

from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.table import Table

REPOSITORY = Path(__file__).resolve().parents[5]
LAUNCHER = Path(os.environ.get("EPOCHSINK_LAUNCHER", REPOSITORY / "dist/target/epochsink/bin/epochsink"))
JOB = "parcels"
TABLE = "analytics.events"
TIMEOUT_SECONDS = 180

type Row = dict[str, Any]


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not true after {TIMEOUT_SECONDS} s")
        time.sleep(0.1)


def get_watermark(table: Table) -> Row:
    watermark: Row = json.loads(table.properties.get(f"epochsink.watermark.{JOB}", "{}"))
    return watermark


class LauncherError(Exception):
    """A command exited with a non-zero code. The message is its standard error."""


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.source_directory = directory / "events"
        self.source_directory.mkdir()
        self.environment = dict(os.environ)
        self.reader_properties: dict[str, str] = {}
        self._run_directory = directory / "run"

    def write_job(self, columns: Mapping[str, str], **settings: object) -> str:
        """Write a job file, as JSON, which is a subset of YAML. `settings` override its top-level keys."""
        job = {"name": JOB, "table": TABLE, "columns": columns, "writers": 4}
        path = self.directory / f"{settings.get('name', 'job')}.yaml"
        path.write_text(json.dumps(job | {"source": {"type": "jsonl", "path": "events"}} | settings))
        return str(path)

    def start(self, job_file: str, catalog: Mapping[str, str] | None = None) -> None:
        catalog_arguments = [f"--catalog={key}={value}" for key, value in (catalog or {}).items()]
        self.run_launcher("cluster", "up", f"--dir={self._run_directory}", f"--job={job_file}", *catalog_arguments)

    def stop(self) -> None:
        if (self._run_directory / "cluster.json").exists():
            self.run_launcher("cluster", "down", f"--dir={self._run_directory}")

    def run_launcher(self, *arguments: str) -> str:
        result = subprocess.run(
            [LAUNCHER, *arguments], capture_output=True, text=True, env=self.environment, timeout=2 * TIMEOUT_SECONDS
        )
        if result.returncode != 0:
            raise LauncherError(result.stderr)
        return result.stdout

    def run_job_command(self, *arguments: str) -> str:
        coordinators = ",".join(self.read_cluster_file()["coordinators"])
        return self.run_launcher("job", *arguments, f"--coordinators={coordinators}")

    def get_status(self) -> Row:
        status: Row = json.loads(self.run_job_command("status", JOB, "--json", f"--timeout={TIMEOUT_SECONDS}s"))
        return status

    def wait_for_failure(self) -> str:
        wait_until(lambda: self.get_status()["phase"] == "failed", "the job has failed")
        return str(self.get_status()["failure"])

    def read_cluster_file(self) -> Row:
        cluster_file: Row = json.loads((self._run_directory / "cluster.json").read_text())
        return cluster_file

    def kill_process(self, process_id: str) -> None:
        (process,) = (entry for entry in self.read_cluster_file()["processes"] if entry["id"] == process_id)
        os.kill(process["pid"], signal.SIGKILL)

    def append_bytes(self, file_name: str, data: bytes) -> None:
        with (self.source_directory / file_name).open("ab") as file:
            file.write(data)

    def append_rows(self, file_name: str, rows: Iterable[Row]) -> None:
        self.append_bytes(file_name, "".join(json.dumps(row) + "\n" for row in rows).encode())

    def load_catalog(self) -> Catalog:
        return load_catalog("default", **(self.reader_properties or self.read_cluster_file()["catalog"]))

    def load_table(self, name: str = TABLE) -> Table:
        return self.load_catalog().load_table(name)

    def wait_for_rows(self, row_count: int) -> Table:
        """Return the table once the job has committed at least `row_count` rows to it."""
        table = self.load_table()
        try:
            wait_until(lambda: get_watermark(table.refresh()).get("row_count", 0) >= row_count, f"{row_count} rows")
        except TimeoutError as error:
            error.add_note(self.run_job_command("status", JOB))
            raise
        return table
