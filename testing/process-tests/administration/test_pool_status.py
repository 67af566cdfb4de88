"""`pool status`, and the releases in `cluster status`."""

import json
import re

from harness.cluster import PREVIOUS_LAUNCHER
from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, wait_for_precondition, wait_until
from harness.records import Producer


def test_status_shows_placement_load_and_releases_during_an_upgrade(start_cluster):
    cluster = start_cluster(coordinator_count=0)
    for name in ("c0", "c1"):
        cluster.define_node(name)
    cluster.start_coordinator("c0", cluster.nodes, "--bootstrap")
    cluster.start_coordinator("c1", cluster.nodes, "--bootstrap", launcher=PREVIOUS_LAUNCHER)
    cluster.wait_for_ready_nodes()
    cluster.start_pool_process("new", "--zone=east", "--pool-cores=3")
    cluster.start_pool_process("old", "--zone=west", "--pool-cores=2", launcher=PREVIOUS_LAUNCHER)
    Producer(cluster, "a", file_count=4)
    cluster.submit_job("a", pool="main", writers=4)

    def run_query(*arguments):
        return cluster.run_command(*arguments, addresses=cluster.get_addresses(["c0"]))

    def find_loaded_pool():
        [pool] = json.loads(run_query("pool", "status", "--json"))
        loads = [load for process in pool["processes"] for load in process["jobs"]]
        has_writers = len(pool["processes"]) == 2 and sum(load["writer_count"] for load in loads) == 4
        return pool if has_writers and any(load["records_per_second"] > 0 for load in loads) else None

    pool = wait_for_precondition(find_loaded_pool, "four writers with records, and two processes")
    assert (pool["name"], pool["capacity_cores"], pool["missing_writer_count"]) == ("main", 5, 0)
    assert [(process["name"], process["zone"], process["release"]) for process in pool["processes"]] == [
        ("new", "east", "0.5.0"),
        ("old", "west", "0.4.0"),
    ]
    assert re.search(r"(?m)^a +\d\.\d\d +\d+ +\d+ +(new|old)=\d", run_query("pool", "status", "main"))
    assert "names the pool other" in cluster.try_command("pool", "status", "other").stdout

    releases = r"(?m)^c0 .* 0\.5\.0\nc1 .* 0\.4\.0\n\nWriter processes by release: 0\.4\.0: 1, 0\.5\.0: 1$"
    assert wait_until(lambda: re.search(releases, run_query("cluster", "status")), PRECONDITION_TIMEOUT_SECONDS)
    assert "c0" in cluster.run_command("cluster", "status", addresses=cluster.get_addresses(["c1"]))
