"""The job records across a rolling upgrade, and across a change of the state location."""

from harness.cluster import LAUNCHER, REPOSITORY
from harness.conditions import wait_until
from harness.kafka import Kafka
from harness.records import save_sequences

RELEASE_0_4_0_LAUNCHER = REPOSITORY / ".tools/release-0.4.0/bin/epochsink"


def test_deletion_during_a_rolling_upgrade_is_recorded(start_cluster):
    """Node c2 runs release 0.4.0 and owns nothing, so the state has version 4 and only new nodes can store a record."""
    cluster, names = start_cluster(coordinator_count=0), ["c0", "c1", "c2"]
    for name in names:
        cluster.define_node(name)
    for name in names:
        launcher = RELEASE_0_4_0_LAUNCHER if name == "c2" else LAUNCHER
        cluster.start_coordinator(name, names, "--bootstrap", launcher=launcher)
    cluster.wait_for_ready_nodes()
    cluster.run_command("node", "drain", "c2")
    # A node of 0.4.0 can refuse a table's first submission after it has applied it.
    cluster.run_command("job", "submit", cluster.write_job_file("a"), addresses=cluster.get_addresses(["c0", "c1"]))
    cluster.start_writer("wa", {"a": 1})
    save_sequences(cluster, "a", range(10))
    backup = {"name": "events", "metadata-location": cluster.load_table().metadata_location}
    save_sequences(cluster, "a", range(10, 20))

    cluster.run_command("job", "delete", "a")
    cluster.simulator.send_request("DELETE", "v1/namespaces/db/tables/events?purgeRequested=false")
    cluster.simulator.send_request("POST", "v1/namespaces/db/register", json=backup)

    assert wait_until(lambda: "had saved 20 records when it was deleted" in cluster.run_audit().stdout, 60)


def test_latest_start_stops_in_a_table_that_is_created_again_with_a_state_location(cluster):
    kafka = Kafka(cluster)
    kafka.create_topic("t")
    cluster.start_writer("w", {"a": 1})
    keys = {"columns": {"id": "long"}, "source": kafka.create_source("t", start_from="latest")}
    cluster.submit_job("a", **keys)
    cluster.require_epochs("a", 1)
    kafka.send_records("t", [{"id": index} for index in range(5)])
    cluster.require_records("a", 5)
    cluster.run_command("job", "delete", "a")
    cluster.kill_process("c0")
    cluster.simulator.send_request("DELETE", "v1/namespaces/db/tables/events?purgeRequested=false")
    cluster.start_coordinator("c0", ["c0"], "--catalog=epochsink.state.location=s3://warehouse/state")

    cluster.try_submission("a", **keys)

    assert wait_until(lambda: cluster.get_status()["phase"] == "failed", 60)
    assert "lacks epochs that this job has read" in cluster.get_status()["blocked_by"]
    keys["source"]["start_from"] = "earliest"
    cluster.run_command("job", "update", cluster.write_job_file("a", **keys))
    cluster.run_command("job", "resume", "a")
    assert cluster.wait_for_records("a", 5, 60)["saved_row_count"] == 5
    assert cluster.load_table().properties["epochsink.ledger.path"] == "s3://warehouse/state/epochsink-state"
