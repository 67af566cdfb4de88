"""The first commit of a node with another object store, and a dead-letter table without its first partition spec."""

from harness.conditions import check_precondition, known_issue, wait_for_precondition, wait_until
from harness.records import Producer, save_sequences, start_job
from harness.simulator import TableSimulator
from harness.spark import EVENTS, run_sql
from harness.tables import count_rows


def restart_with_properties(cluster, node, properties):
    shared_file, cluster.properties_file = cluster.properties_file, cluster.directory / f"{node}.properties"
    cluster.properties_file.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))
    cluster.kill_process(node)
    cluster.start_coordinator(node, list(cluster.nodes))
    cluster.properties_file = shared_file
    cluster.wait_for_ready_nodes()


@known_issue(seconds=70, strict=False)
def test_node_with_other_store_saves_no_epoch_of_a_new_table(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    other_store = TableSimulator(cluster, "other-sim", cluster.directory / "other.properties")
    endpoint = other_store.properties["s3.endpoint"]
    restart_with_properties(cluster, "c0", cluster.simulator.properties | {"s3.endpoint": endpoint})
    wait_for_precondition(lambda: len(cluster.get_nodes()) == 3, "3 registered nodes")
    producer = Producer(cluster, "a", file_count=3)
    for name in ("w0", "w1", "w2"):
        cluster.start_writer(name, {"a": 1})
    cluster.try_command("job", "submit", cluster.write_job_file("a", writers=3, min_writers=3), "--timeout=30s")
    cluster.wait_for_records("a", 1000, 40)
    producer.loop.stop()
    restart_with_properties(cluster, "c0", cluster.simulator.properties)
    cluster.wait_for_records("a", 3 * producer.next_sequence, 30)
    assert count_rows(cluster) == 3 * producer.next_sequence, cluster.get_status()


@known_issue(seconds=50, strict=False)
def test_dead_letters_are_published_after_spec_cleanup(cluster, spark):
    start_job(cluster)
    run_sql(spark, f"ALTER TABLE {EVENTS}_dead_letters ADD PARTITION FIELD job")
    arguments = "table => 'db.events_dead_letters', clean_expired_metadata => true"
    run_sql(spark, f"CALL lake.system.expire_snapshots({arguments})")
    spec_ids = set(cluster.load_table("db.events_dead_letters").specs())
    check_precondition(0 not in spec_ids, f"other partition specs than {spec_ids}")
    save_sequences(cluster, "a", range(10, 20), amount="invalid")
    is_published = wait_until(lambda: count_rows(cluster, "db.events_dead_letters") == 10, 30)
    assert is_published, cluster.try_command("table", "status", "db.events").stdout
