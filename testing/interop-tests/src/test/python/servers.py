"""Real catalogs on loopback. Each function yields the catalog's Iceberg properties while its server runs."""

import os
import shutil
import signal
import subprocess
import urllib.request
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import REPOSITORY, wait_until

TOOLS = REPOSITORY / ".tools"
WAREHOUSE = "s3://warehouse/tables"


def is_available(url: str) -> bool:
    try:
        urllib.request.urlopen(url, timeout=5).close()
    except OSError:
        return False
    return True


@contextmanager
def start_postgresql(reserve_port: Callable[[], int], storage: Mapping[str, str]) -> Iterator[dict[str, str]]:
    programs = max(Path("/usr/lib/postgresql").glob("*/bin/initdb")).parent
    user = "nobody" if os.geteuid() == 0 else None
    port = reserve_port()
    with TemporaryDirectory() as directory:
        if user is not None:
            shutil.chown(directory, user)
        initdb = [programs / "initdb", "--auth=trust", "--username=iceberg", "--no-sync", "--no-locale", directory]
        subprocess.run(initdb, user=user, cwd=directory, check=True)
        address = ["-h", "127.0.0.1", "-p", str(port)]
        command = [programs / "postgres", "-D", directory, "-k", "", *address]
        with subprocess.Popen(command, user=user, cwd=directory) as process:
            try:
                probe = [programs / "pg_isready", "-q", "-U", "iceberg", "-d", "postgres", *address]
                wait_until(lambda: subprocess.run(probe).returncode == 0, "PostgreSQL is ready")
                uri = f"jdbc:postgresql://127.0.0.1:{port}/postgres?user=iceberg"
                yield {"uri": uri, "warehouse": WAREHOUSE, **storage}
            finally:
                process.send_signal(signal.SIGINT)


@contextmanager
def start_nessie(reserve_port: Callable[[], int], storage: Mapping[str, str]) -> Iterator[dict[str, str]]:
    port = reserve_port()
    s3_options = "nessie.catalog.service.s3.default-options"
    settings = {
        "quarkus.http.host": "127.0.0.1",
        "quarkus.http.port": port,
        "quarkus.management.host": "127.0.0.1",
        "quarkus.management.port": reserve_port(),
        "quarkus.otel.sdk.disabled": "true",
        "quarkus.log.level": "WARN",
        "nessie.catalog.default-warehouse": "lake",
        "nessie.catalog.warehouses.lake.location": WAREHOUSE,
        f"{s3_options}.endpoint": storage["s3.endpoint"],
        f"{s3_options}.region": storage["s3.region"],
        f"{s3_options}.path-style-access": "true",
        f"{s3_options}.access-key": "urn:nessie-secret:quarkus:storage",
        "storage.name": storage["s3.access-key-id"],
        "storage.secret": storage["s3.secret-access-key"],
    }
    flags = [f"-D{name}={value}" for name, value in settings.items()]
    command = [TOOLS / "jdk-25/lib/jvm/bin/java", "-Xmx1g", *flags, "-jar", TOOLS / "nessie.jar"]
    with TemporaryDirectory() as directory, subprocess.Popen(command, cwd=directory) as process:
        try:
            uri = f"http://127.0.0.1:{port}/iceberg"
            wait_until(lambda: is_available(f"{uri}/v1/config"), "Nessie is ready")
            yield {"uri": uri, **storage}
        finally:
            process.kill()
