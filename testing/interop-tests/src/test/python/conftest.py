import os
import socket
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from pyarrow.fs import S3FileSystem

from cluster import Cluster, wait_until
from servers import is_available

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
os.environ["AWS_REGION"] = "us-east-1"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    local_cluster = Cluster(tmp_path)
    yield local_cluster
    local_cluster.stop()


@pytest.fixture
def reserve_port() -> Iterator[Callable[[], int]]:
    """Return a function that finds a loopback port on which a server may listen, and which no other socket gets."""
    with ExitStack() as reservations:

        def bind_socket() -> int:
            reservation = reservations.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            return reservation.getsockname()[1]

        yield bind_socket


@pytest.fixture
def minio_properties(tmp_path: Path, reserve_port: Callable[[], int]) -> Iterator[dict[str, str]]:
    """Start MinIO with the bucket `warehouse`, and return its Iceberg properties."""
    address = f"127.0.0.1:{reserve_port()}"
    endpoint = f"http://{address}"
    access_key, secret_key = "interop", "interop-secret"
    environment = os.environ | {
        "MINIO_ROOT_USER": access_key,
        "MINIO_ROOT_PASSWORD": secret_key,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }
    command = ["minio", "server", "--quiet", "--address", address, str(tmp_path / "minio")]
    with subprocess.Popen(command, env=environment) as process:
        try:
            wait_until(lambda: is_available(f"{endpoint}/minio/health/cluster"), "MinIO is ready")
            S3FileSystem(
                access_key=access_key,
                secret_key=secret_key,
                region="us-east-1",
                endpoint_override=endpoint,
                allow_bucket_creation=True,
            ).create_dir("warehouse")
            yield {
                "s3.endpoint": endpoint,
                "s3.region": "us-east-1",
                "s3.access-key-id": access_key,
                "s3.secret-access-key": secret_key,
            }
        finally:
            process.kill()
