import os
import socket
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
from pyarrow.fs import S3FileSystem

from cluster import Cluster, wait_until

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
os.environ["AWS_REGION"] = "us-east-1"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    local_cluster = Cluster(tmp_path)
    yield local_cluster
    local_cluster.stop()


@pytest.fixture
def reserved_address() -> Iterator[str]:
    """Return a loopback address on which a server may listen, and which Linux assigns to no other socket."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


@pytest.fixture
def minio_properties(tmp_path: Path, reserved_address: str) -> Iterator[dict[str, str]]:
    """Start MinIO with the bucket `warehouse`, and return its Iceberg properties."""
    endpoint = f"http://{reserved_address}"
    access_key, secret_key = "interop", "interop-secret"
    environment = os.environ | {
        "MINIO_ROOT_USER": access_key,
        "MINIO_ROOT_PASSWORD": secret_key,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }

    def is_ready() -> bool:
        try:
            urllib.request.urlopen(f"{endpoint}/minio/health/cluster", timeout=5).close()
        except OSError:
            return False
        return True

    command = ["minio", "server", "--quiet", "--address", reserved_address, str(tmp_path / "minio")]
    with subprocess.Popen(command, env=environment) as process:
        try:
            wait_until(is_ready, "MinIO is ready")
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
