"""Changes of the Raft membership."""

import re
import shutil
import time

from pyarrow.fs import FileSelector, S3FileSystem

from harness.conditions import wait_for_precondition, wait_until
from harness.records import append_sequences, save_sequences, start_job


def start_new_node(cluster, name):
    cluster.define_node(name)
    cluster.start_coordinator(name, list(cluster.nodes))
    cluster.get_api("cluster", name)


def add_node(cluster, name, *options, addresses=None):
    """Add a running node. The command is refused while the leader has no answer from it."""
    arguments = ["node", "add", name, f"--raft-address={cluster.nodes[name]['raft']}", *options]
    wait_for_precondition(
        lambda: cluster.try_command(*arguments, addresses=addresses).returncode == 0 or name in cluster.get_nodes(name),
        f"the member {name}",
    )


def test_lagging_voter_elects_added_voter(start_cluster):
    """c0 is cut off while c3 replaces c2. Then c1 fails, and c0 reaches c3."""
    cluster = start_cluster(coordinator_count=3, has_link_proxy=True)
    start_new_node(cluster, "c3")
    cluster.links.block_links("c0", ["c1", "c2", "c3"])
    add_node(cluster, "c3", addresses=cluster.get_addresses(["c1"]))
    cluster.run_command("node", "remove", "c2", addresses=cluster.get_addresses(["c1"]))
    for name in ("c1", "c2"):
        cluster.kill_process(name)
    cluster.links.block_links("c0", ["c1", "c2"])
    time.sleep(5)
    assert wait_until(lambda: cluster.are_nodes_ready(["c0", "c3"]), 30)


def test_removed_owner_exports_no_age_of_its_job(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    start_job(cluster)
    owner = next(name for name, node in cluster.get_nodes().items() if node.get("jobs"))
    assert cluster.read_metric(owner, "job_freshness_seconds") is not None

    cluster.run_command("node", "remove", owner)
    wait_for_precondition(lambda: cluster.read_metric(owner, "node_ready") == 0, f"{owner} without a quorum")

    assert cluster.read_metric(owner, "job_freshness_seconds") is None
    assert cluster.read_metric(owner, "job_source_lag_seconds") is None


def test_disk_of_single_voter_changes_no_table_of_grown_cluster(cluster):
    start_job(cluster, table_properties={"epochsink.maintenance.enabled": "false"})
    disk, backup = cluster.directory / "c0/raft", cluster.directory / "backup"
    cluster.kill_process("c0")
    shutil.copytree(disk, backup)
    cluster.start_coordinator("c0", ["c0"])
    for name in ("c1", "c2"):
        start_new_node(cluster, name)
        add_node(cluster, name)
    save_sequences(cluster, "a", range(10, 20))
    cluster.run_command("job", "pause", "a")
    for name in cluster.nodes:
        cluster.kill_process(name)
    shutil.rmtree(disk)
    backup.rename(disk)
    append_sequences(cluster, "a", range(20, 30))
    cluster.simulator.add_fault("commits", "COMMIT", "HOLD")

    cluster.start_coordinator("c0", ["c0"])
    assert wait_until(lambda: "Raft log is obsolete" in cluster.get_status()["blocked_by"], 40)
    assert not wait_until(lambda: cluster.simulator.count_fault_matches("commits"), 3)

    # The remedy for voters that are gone permanently.
    cluster.simulator.remove_fault("commits")
    directory = re.search(r"s3://(\S+/clusters/\S+)/", cluster.get_status()["blocked_by"])[1]
    storage = S3FileSystem(endpoint_override=cluster.simulator.properties["s3.endpoint"])
    for record in storage.get_file_info(FileSelector(directory)):
        cluster.simulator.send_request("DELETE", record.path)
    assert cluster.wait_for_records("a", 30, 60)["saved_row_count"] == 30
