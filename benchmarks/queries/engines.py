"""Spark and Trino on loopback, with one Iceberg REST catalog named `lake`."""

import json
import os
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from pyspark.sql import SparkSession

REPOSITORY = Path(__file__).resolve().parents[2]
STARTUP_TIMEOUT_SECONDS = 180
CORE_COUNT = 8


@dataclass
class Answer:
    rows: list[tuple[Any, ...]]
    elapsed_seconds: float


class Spark:
    name = "Spark"

    def __init__(self, catalog: Mapping[str, str], directory: Path) -> None:
        os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
        jars = sorted((REPOSITORY / "testing/interop-tests/target/spark-jars").glob("*.jar"))
        properties = {**catalog, "client.region": catalog["s3.region"], "s3.path-style-access": "true"}
        settings = {
            "spark.driver.extraClassPath": os.pathsep.join(map(str, jars)),
            "spark.driver.host": "127.0.0.1",
            "spark.driver.memory": "8g",
            "spark.ui.enabled": "false",
            "spark.ui.showConsoleProgress": "false",
            "spark.log.level": "ERROR",
            "spark.sql.session.timeZone": "UTC",
            "spark.sql.warehouse.dir": str(directory / "spark"),
            "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
            "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
            "spark.sql.catalog.lake.cache-enabled": "false",
        } | {f"spark.sql.catalog.lake.{key}": value for key, value in properties.items()}
        self.session = SparkSession.builder.master(f"local[{CORE_COUNT}]").config(map=dict(settings)).getOrCreate()

    def run_query(self, query: str) -> Answer:
        start = time.monotonic()
        rows = self.session.sql(query).collect()
        return Answer([tuple(row) for row in rows], time.monotonic() - start)

    def measure_planning(self, query: str) -> float:
        """Return the seconds to load the table and to plan the file tasks of a query that is one scan."""
        start = time.monotonic()
        self.session.sql(query)._jdf.queryExecution().sparkPlan().collectLeaves().head().inputPartitions().size()
        return time.monotonic() - start


class Trino:
    name = "Trino"

    def __init__(self, catalog: Mapping[str, str], directory: Path, home: Path) -> None:
        with socket.create_server(("127.0.0.1", 0)) as reservation:
            port = reservation.getsockname()[1]
        self._uri = f"http://127.0.0.1:{port}"
        (directory / "plugin").mkdir()
        (directory / "plugin/iceberg").symlink_to(home / "plugin/iceberg")
        server_properties = {
            "node.environment": "benchmark",
            "node.bind-ip": "127.0.0.1",
            "node.internal-address": "127.0.0.1",
            "http-server.http.port": port,
            "discovery.uri": self._uri,
            "task.max-worker-threads": 2 * CORE_COUNT,
        }
        catalog_properties = {
            "connector.name": "iceberg",
            **convert_catalog_properties(catalog),
            # The older client asks for the rest of an object at each seek, and the simulator would charge all of it.
            "fs.native-s3.enabled": "true",
            "s3.endpoint": catalog["s3.endpoint"],
            "s3.region": catalog["s3.region"],
            "s3.aws-access-key": catalog["s3.access-key-id"],
            "s3.aws-secret-key": catalog["s3.secret-access-key"],
            "s3.path-style-access": "true",
        }
        write_properties(directory / "etc/config.properties", server_properties)
        write_properties(directory / "etc/catalog/lake.properties", catalog_properties)
        flags = ["-Xmx8g", "-Djdk.attach.allowAttachSelf=true", "-Duser.timezone=UTC", "-Dconfig=etc/config.properties"]
        self._log_file = directory / "trino.log"
        with self._log_file.open("w") as log:
            command = ["java", *flags, "-cp", f"{home}/lib/*", "io.trino.server.TrinoServer"]
            self.process = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while "SERVER STARTED" not in self._log_file.read_text():
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"Trino did not start: {self._log_file.read_text()[-3000:]}")
            time.sleep(0.5)

    def run_query(self, query: str) -> Answer:
        start = time.monotonic()
        page = self._fetch_page(f"{self._uri}/v1/statement", query.encode())
        rows = page.get("data", [])
        while "nextUri" in page:
            page = self._fetch_page(page["nextUri"], None)
            rows += page.get("data", [])
        if "error" in page:
            raise RuntimeError(f"Trino failed to run {query}: {page['error']['message']}")
        return Answer([tuple(row) for row in rows], time.monotonic() - start)

    def measure_planning(self, query: str) -> float:
        """Return the seconds for EXPLAIN, which loads the table and reads its manifests for the row estimates."""
        return self.run_query(f"EXPLAIN {query}").elapsed_seconds

    def _fetch_page(self, uri: str, body: bytes | None) -> dict[str, Any]:
        with urllib.request.urlopen(urllib.request.Request(uri, body, {"X-Trino-User": "benchmark"})) as response:
            page: dict[str, Any] = json.load(response)
            return page


def convert_catalog_properties(catalog: Mapping[str, str]) -> dict[str, str]:
    """Return Trino's properties for a REST catalog, or for a JDBC catalog on PostgreSQL."""
    if not catalog["uri"].startswith("jdbc:"):
        return {"iceberg.catalog.type": "rest", "iceberg.rest-catalog.uri": catalog["uri"]}
    return {
        "iceberg.catalog.type": "jdbc",
        "iceberg.jdbc-catalog.catalog-name": "default",
        "iceberg.jdbc-catalog.driver-class": "org.postgresql.Driver",
        "iceberg.jdbc-catalog.connection-url": catalog["uri"],
        "iceberg.jdbc-catalog.default-warehouse-dir": catalog["warehouse"],
    }


def write_properties(path: Path, properties: Mapping[str, object]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))


@contextmanager
def start_engines(catalog: Mapping[str, str], trino_home: Path) -> Iterator[tuple[Spark, Trino]]:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    with TemporaryDirectory(prefix="epochsink-queries-") as directory:
        trino = Trino(catalog, Path(directory), trino_home.resolve())
        try:
            spark = Spark(catalog, Path(directory))
            with spark.session:
                trino.wait_until_ready()
                yield spark, trino
        finally:
            trino.process.kill()
            trino.process.wait()
