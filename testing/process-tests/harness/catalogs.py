"""Catalog services on loopback. Each `start_*` function takes a Cluster, and returns a Service."""

import base64
import contextlib
import fcntl
import os
import shutil
import socket
import struct
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import requests
from pyarrow.fs import S3FileSystem
from pyiceberg.catalog import load_catalog
from pyiceberg.table import StaticTable

from cluster import LAUNCHER
from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, check_precondition, wait_for_precondition
from harness.processes import PROGRAM_DIRECTORY, allocate_address, parse_address
from harness.simulator import TableSimulator
from servers import TOOLS, is_available

JAVA = ("java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
DELEGATION = {"header.X-Iceberg-Access-Delegation": "vended-credentials"}
NAMESPACE_VARIABLE = "EPOCHSINK_TEST_PRIVATE_NETWORK"
SIOCSIFFLAGS, IFF_UP = 0x8914, 1


@dataclass
class Service:
    """`properties` are those of epochsink's processes. `load_table` reads a table with PyIceberg."""

    properties: dict[str, str]
    load_table: Callable
    launcher: Path = LAUNCHER


def select_storage_properties(properties):
    return {key: value for key, value in properties.items() if key.startswith(("s3.", "client."))}


def create_rest_loader(properties):
    return lambda table: load_catalog("default", **properties | {"s3.resolve-region": "false"}).load_table(table)


def is_listening(address):
    with contextlib.suppress(OSError), socket.create_connection(parse_address(address), 5):
        return True
    return False


def start_simulator(cluster, *options):
    cluster.simulator = TableSimulator(cluster, "sim", cluster.directory / "sim.properties", options=options)
    return cluster.simulator


def open_storage(properties):
    return S3FileSystem(
        access_key=properties["s3.access-key-id"],
        secret_key=properties["s3.secret-access-key"],
        session_token=properties.get("s3.session-token"),
        region="us-east-1",
        endpoint_override=properties["s3.endpoint"],
        allow_bucket_creation=True,
    )


def start_minio(cluster):
    """Start MinIO with the bucket `warehouse`, and return the properties of its root user."""
    address, user, password = allocate_address(), "root", "root-secret"
    environment = {"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": password}
    environment |= dict.fromkeys(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"], "off")
    command = [TOOLS / "env/bin/minio", "server", "--quiet", "--address", address, cluster.directory / "minio"]
    cluster.start_process("minio", command, environment)
    endpoint = f"http://{address}"
    wait_for_precondition(lambda: is_available(f"{endpoint}/minio/health/cluster"), "a running MinIO")
    properties = {"s3.endpoint": endpoint, "s3.access-key-id": user, "s3.secret-access-key": password}
    open_storage(properties).create_dir("warehouse")
    return properties


def start_vending_profile(cluster, profile, lifetime_seconds=12):
    """The tables are in MinIO, for which no process has a key. The state location is in table-sim's store."""
    root = start_minio(cluster)
    options = [f"--external-store={key}={value}" for key, value in root.items()]
    simulator = start_simulator(
        cluster, f"--profile={profile}", f"--credential-lifetime-seconds={lifetime_seconds}", *options
    )
    state = {f"epochsink.state.{key}": value for key, value in select_storage_properties(simulator.properties).items()}
    properties = {"uri": simulator.uri, "epochsink.state.location": "s3://state"} | DELEGATION | state
    # Without the header, the reader gets no key that would expire while it reads.
    reader = {"uri": simulator.uri, "header.X-Iceberg-Access-Delegation": "none", **root}
    return Service(properties, create_rest_loader(reader))


def start_polaris_profile(cluster):
    return start_vending_profile(cluster, "polaris")


def start_lakekeeper_profile(cluster):
    return start_vending_profile(cluster, "lakekeeper")


def start_glue_profile(cluster):
    properties = start_simulator(cluster, "--profile=glue").properties
    load_catalog("default", **properties).create_namespace("db", {"location": "s3://warehouse/db"})
    return Service(properties, create_rest_loader(properties))


def start_s3_tables_profile(cluster):
    properties = start_simulator(cluster, "--profile=s3-tables").properties
    return Service(properties | {"epochsink.state.location": "s3://state"}, create_rest_loader(properties))


def start_glue(cluster):
    """Glue on moto, with the files in table-sim's store."""
    storage, address = select_storage_properties(start_simulator(cluster).properties), allocate_address()
    cluster.start_process("moto", [TOOLS / "moto/bin/python", PROGRAM_DIRECTORY / "glue_server.py", address])
    wait_for_precondition(lambda: is_listening(address), "a running moto")

    def load_table(table):
        # moto takes the service and the region from the signature, which it does not verify.
        headers = {
            "X-Amz-Target": "AWSGlue.GetTable",
            "Content-Type": "application/x-amz-json-1.1",
            "Authorization": "AWS4-HMAC-SHA256 Credential=test/20270101/us-east-1/glue/aws4_request, Signature=0",
        }
        body = dict(zip(["DatabaseName", "Name"], table.split("."), strict=True))
        response = requests.post(f"http://{address}", json=body, headers=headers, timeout=PRECONDITION_TIMEOUT_SECONDS)
        location = response.json()["Table"]["Parameters"]["metadata_location"]
        return StaticTable.from_metadata(location, storage | {"s3.resolve-region": "false"})

    properties = {"type": "glue", "warehouse": "s3://warehouse", "glue.endpoint": f"http://{address}"}
    return Service(properties | storage, load_table)


def has_private_network():
    return NAMESPACE_VARIABLE in os.environ


def run_test_in_private_network(test_id):
    """Return the exit code of a pytest process that runs `test_id` in a new network namespace."""
    unshare = ["unshare", "--net", *([] if os.geteuid() == 0 else ["--map-root-user"])]
    command = [*unshare, sys.executable, "-m", "pytest", test_id]
    return subprocess.run(command, env=os.environ | {NAMESPACE_VARIABLE: "1"}, check=False).returncode


def start_unity(cluster):
    """Unity Catalog vends keys from MinIO's STS. It listens on every interface, so it needs a network of its own."""
    check_precondition(has_private_network(), "a private network")
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    address, storage = allocate_address(), start_minio(cluster)
    settings_file = cluster.directory / "etc/conf/server.properties"
    settings_file.parent.mkdir(parents=True)
    encryption_key = base64.b64encode(os.urandom(32)).decode()
    settings_file.write_text(f"server.authorization=disable\nserver.credential-encryption-key={encryption_key}\n")
    main = ["io.unitycatalog.server.UnityCatalogServer", "--port", parse_address(address)[1]]
    cluster.start_process("unity", [*JAVA, "-cp", f"{TOOLS}/unity-catalog/*", *main])
    root = f"http://{address}/api/2.1/unity-catalog"
    wait_for_precondition(lambda: is_available(f"{root}/catalogs"), "a running Unity Catalog")
    key = {
        "access_key_id": storage["s3.access-key-id"],
        "secret_access_key": storage["s3.secret-access-key"],
        "role_arn": "arn:aws:iam::123456789012:role/catalog",
    }
    location = {"url": "s3://warehouse", "endpoint": storage["s3.endpoint"], "path_style_access": True}
    for path, body in {
        "credentials": {"purpose": "STORAGE", "s3_compatible_access_key": key},
        "external-locations": {"credential_name": "lake", **location},
        "catalogs": {"storage_root": "s3://warehouse/lake"},
    }.items():
        response = requests.post(f"{root}/{path}", json={"name": "lake", **body}, timeout=PRECONDITION_TIMEOUT_SECONDS)
        check_precondition(response.ok, f"success of POST {path}: {response.text}")
    properties = {"uri": f"{root}/iceberg", "warehouse": "lake"}
    state = {"epochsink.state.location": str(cluster.directory / "state")}
    return Service(properties | DELEGATION | state, create_rest_loader(properties))


def copy_package(output_directory, extension_directory):
    """Return the launcher of a copy of the package whose lib/ext has the jars of `extension_directory`."""
    shutil.copytree(LAUNCHER.parent, output_directory / "bin")
    shutil.copytree(LAUNCHER.parents[1] / "lib", output_directory / "lib", copy_function=os.symlink)
    for jar in extension_directory.glob("*.jar"):
        (output_directory / "lib/ext" / jar.name).symlink_to(jar)
    return output_directory / "bin/epochsink"


def start_hive(cluster):
    address, warehouse = allocate_address(), cluster.directory / "warehouse"
    host, port = parse_address(address)
    settings = {
        "metastore.thrift.bind.host": host,
        "metastore.housekeeping.leader.election": "host",
        "metastore.schema.verification": "false",
        "datanucleus.schema.autoCreateAll": "true",
        "metastore.warehouse.dir": warehouse.as_uri(),
        "metastore.expression.proxy": "org.apache.hadoop.hive.metastore.DefaultPartitionExpressionProxy",
        "metastore.task.threads.always": "org.apache.hadoop.hive.metastore.events.EventCleanerTask",
    }
    flags = [f"-D{name}={value}" for name, value in settings.items()]
    main = ["org.apache.hadoop.hive.metastore.HiveMetaStore", "-p", port]
    cluster.start_process("hive", [*JAVA, *flags, "-cp", f"{TOOLS}/hive-metastore/*", *main])
    wait_for_precondition(lambda: is_listening(address), "a running Hive Metastore")
    launcher = copy_package(cluster.directory / "package", TOOLS / "hive")
    command = [*JAVA, "-cp", f"{TOOLS}/hive-metastore/*", PROGRAM_DIRECTORY / "HiveTableLocator.java", address]
    locator = cluster.start_process("locator", command, is_interactive=True)

    def load_table(table):
        print(table, file=locator.stdin, flush=True)
        return StaticTable.from_metadata(next(line for line in locator.stdout if line.startswith("file:")).strip())

    properties = {"type": "hive", "uri": f"thrift://{address}", "warehouse": warehouse.as_uri()}
    return Service(properties | {"table-default.engine.hive.lock-enabled": "false"}, load_table, launcher)
