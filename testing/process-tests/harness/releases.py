"""Archives of all that a cluster of an earlier release has stored: Raft directories, writer logs, sources and tables.

The stored data has absolute paths and addresses, so each archive has a directory and a loopback address of its own.
"""

import contextlib
import fcntl
import shutil
import tarfile
import zlib
from pathlib import Path

from cluster import LAUNCHER
from harness.cluster import Cluster
from harness.kafka import Kafka
from harness.simulator import TableSimulator

ARCHIVE_DIRECTORY = Path(__file__).resolve().parents[1] / "releases"
NODES = ["c0", "c1", "c2"]


class ArchivedCluster(Cluster):
    def __init__(self, name):
        super().__init__()
        self.directory.rmdir()
        self.directory, self.archive = Path(f"/tmp/epochsink-archive-{name}"), ARCHIVE_DIRECTORY / f"{name}.tar.xz"
        self.properties_file = self.directory / "catalog.properties"
        shutil.rmtree(self.directory, ignore_errors=True)
        self.directory.mkdir()
        checksum = zlib.crc32(name.encode())
        self.host = f"127.95.{checksum >> 24}.{checksum % 254 + 1}"
        for index, node in enumerate(NODES):
            listen, raft, http = (f"{self.host}:{9100 + 3 * index + offset}" for offset in range(3))
            self.nodes[node] = {
                "listen": listen,
                "bound_listen": listen,
                "raft": raft,
                "bound_raft": raft,
                "http": http,
            }

    def start_simulator(self):
        """The catalog's address is fixed, because the catalog id in the stored state is its hash."""
        self.links = None
        self.simulator = TableSimulator(self, "sim", self.properties_file, address=f"{self.host}:9400")

    def start_nodes(self, *options, launcher=LAUNCHER):
        for node in NODES:
            self.start_coordinator(node, NODES, *options, launcher=launcher)
        self.wait_for_ready_nodes()

    def start_kafka(self):
        """Start the broker at the address that the stored jobs have. It keeps its records however old they are."""
        addresses = (f"{self.host}:{port}" for port in (9200, 9201))
        settings = {"log.retention.ms": -1, "log.index.size.max.bytes": 1 << 12}
        return Kafka(self, settings=settings, allocate_address=addresses.__next__)

    def write_archive(self):
        """Kill every process, and archive their directories. An existing archive is never replaced."""
        for name in reversed(list(self.processes)):
            self.kill_process(name)
        with tarfile.open(self.archive, "x:xz") as archive:
            for path in sorted(self.directory.iterdir()):
                if path.name in self.commands or path.name.startswith("source-"):
                    archive.add(path, path.name)


@contextlib.contextmanager
def open_cluster(name, is_extracted=True):
    """Yield an ArchivedCluster with a running table-sim. Concurrent test runs use the archive `name` in turn."""
    with Path(f"/tmp/epochsink-archive-{name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with contextlib.closing(ArchivedCluster(name)) as cluster:
            if is_extracted:
                with tarfile.open(cluster.archive) as archive:
                    archive.extractall(cluster.directory, filter="data")
            cluster.start_simulator()
            yield cluster
