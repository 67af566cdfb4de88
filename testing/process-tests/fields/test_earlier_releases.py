"""Fields and dead letters that an earlier release has saved."""

from harness.cluster import PREVIOUS_LAUNCHER
from harness.formats import FormatJob, define_record
from harness.tables import require_rows


def restart_cluster(cluster, **launcher):
    """Replace the coordinator and the pool process. Without `launcher`, they are of this release."""
    for name in ("w0", "c0"):
        if name in cluster.processes:
            cluster.kill_process(name)
    cluster.start_coordinator("c0", ["c0"], "--bootstrap", **launcher)
    cluster.wait_for_ready_nodes()
    cluster.start_pool_process("w0", **launcher)


def start_earlier_cluster(start_cluster, patch, launcher):
    cluster = start_cluster(coordinator_count=0)
    cluster.define_node("c0")
    restart_cluster(cluster, launcher=launcher)
    patch.setattr(cluster, "launcher", launcher)
    return cluster


def test_later_record_of_a_root_union_stops_sharing_a_column(start_cluster, monkeypatch):
    keys = {"columns": {"id": "long"}, "on_unknown_field": "dead_letter"}
    with monkeypatch.context() as patch:
        cluster = start_earlier_cluster(start_cluster, patch, PREVIOUS_LAUNCHER)
        job = FormatJob(cluster, "avro")
        job.register_avro([define_record("Charge", id="long")])
        encode = job.register_avro([define_record(name, id="long") for name in ("Charge", "Refund")])
        job.submit_job(**keys)
        job.save_records(encode({"branch_index": 0, "id": 1}), encode({"branch_index": 1, "id": 2}))
    restart_cluster(cluster)
    job.submit_job(**keys)

    job.save_records(encode({"branch_index": 0, "id": 3}), encode({"branch_index": 1, "id": 4}))
    assert [row["id"] for row in job.read_rows()] == [1, 2, 3]

    source = job.source | {"mapping": {"id": "value.id"}}
    cluster.run_command("job", "update", cluster.write_job_file("a", pool="main", source=source, **keys))
    require_rows(cluster, "db.events_dead_letters", 1)
    assert job.replay_dead_letters().returncode == 0
    assert [row["id"] for row in job.read_rows()] == [1, 2, 3, 4]
