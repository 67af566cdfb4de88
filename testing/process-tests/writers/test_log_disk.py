"""The local disk of a writer process."""

from harness.conditions import wait_for_precondition
from harness.records import append_sequences, save_sequences


def list_segments(cluster, job):
    return list((cluster.directory / "w" / "logs" / job).rglob("*.log"))


def test_hung_disk_stops_no_job(cluster):
    cluster.start_writer("w", {"a": 2, "b": 2})
    cluster.preload_library("w", "slow_log_writes", WRITE_DELAY_MILLIS="1000000")
    (cluster.directory / "slow-disk").touch()
    for job in "ab":
        cluster.submit_job(job, table=f"db.table_{job}")
        save_sequences(cluster, job, range(100))

    cluster.simulator.add_fault("commits", "COMMIT", "ERROR", 503, substring="table_a")
    append_sequences(cluster, "a", range(100, 5000), payload="x" * 1000)
    wait_for_precondition(lambda: list_segments(cluster, "a"), "a spill of job a, whose first write hangs")
    save_sequences(cluster, "b", range(100, 5000), payload="x" * 1000)
    cluster.simulator.remove_fault("commits")
    save_sequences(cluster, "a", range(5000, 6000))

    assert [path.stat().st_size for path in list_segments(cluster, "a")] == [0]
    assert cluster.get_status("a")["saved_row_count"] == 6000
    assert cluster.get_status("b")["saved_row_count"] == 5000


def test_hung_recovery_of_one_job_does_not_stop_a_running_job(cluster):
    cluster.start_pool_process("w")
    cluster.preload_library("w", "hung_log_listings")
    cluster.submit_job("b", table="db.table_b", pool="main")
    save_sequences(cluster, "b", range(100))
    for index in range(8):
        (cluster.directory / "w" / "logs" / "a" / f"w-{index}").mkdir(parents=True)
    (cluster.directory / "slow-disk").touch()

    cluster.submit_job("a", table="db.table_a", pool="main", writers=8)
    wait_for_precondition((cluster.directory / "is-blocked").exists, "a blocked recovery of job a")
    save_sequences(cluster, "b", range(100, 200))

    (cluster.directory / "slow-disk").unlink()
    save_sequences(cluster, "a", range(100))
    assert cluster.get_status("b")["saved_row_count"] == 200
