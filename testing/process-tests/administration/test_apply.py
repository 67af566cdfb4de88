"""`epochsink apply`, and the commands for all jobs of a table."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import COLUMNS, TIMEOUT_OPTION
from harness.conditions import wait_for_precondition
from harness.records import append_sequences, save_sequences


def write_directory(cluster, jobs, **defaults):
    directory = cluster.directory / "jobs"
    directory.mkdir(exist_ok=True)
    shared = {"table": "db.events", "columns": COLUMNS, "writers": 1, "source": {"type": "jsonl"}, **defaults}
    (directory / "defaults.yaml").write_text(json.dumps(shared))
    for job in jobs:
        path = cluster.get_source_directory(job)
        (directory / f"{job}.yaml").write_text(f"defaults: defaults.yaml\nname: {job}\nsource: {{path: {path}}}\n")
    return directory


def list_phases(cluster):
    return {job["name"]: job["phase"] for job in json.loads(cluster.run_command("job", "list", "--json"))}


def test_apply_submits_updates_and_prunes(cluster):
    directory = write_directory(cluster, "abc")
    cluster.start_writer("w", dict.fromkeys("abc", 1))
    assert "Dry run: 3 submitted, 0 updated" in cluster.run_command("apply", directory, "--dry-run")
    assert list_phases(cluster) == {}
    assert "3 submitted, 0 updated, 0 deleted, 0 unchanged" in cluster.run_command("apply", directory)
    for job in "abc":
        save_sequences(cluster, job, range(10))

    (directory / "c.yaml").unlink()
    write_directory(cluster, "ab", epoch_interval="500ms")
    output = cluster.run_command("apply", directory, "--dry-run", "--prune")
    assert output.count("  epoch_interval: 1s -> 500ms\n") == 2
    assert "Job c would be deleted" in output
    assert "0 submitted, 2 updated, 0 deleted, 0 unchanged" in cluster.run_command("apply", directory)
    assert list_phases(cluster).keys() == set("abc")

    # The new job repeats the input of job c, so it is refused, and job c must stay.
    renamed_file = directory / "renamed.yaml"
    renamed_file.write_text(
        f"defaults: defaults.yaml\nname: renamed\nsource: {{path: {cluster.get_source_directory('c')}}}\n"
    )
    assert cluster.try_command("apply", directory, "--prune", TIMEOUT_OPTION).returncode == 1
    assert list_phases(cluster).keys() == set("abc")
    renamed_file.unlink()
    assert "0 submitted, 0 updated, 1 deleted, 2 unchanged" in cluster.run_command("apply", directory, "--prune")
    assert list_phases(cluster).keys() == set("ab")

    for job in "ab":
        save_sequences(cluster, job, range(10, 20))
    rows = cluster.load_table().scan().to_arrow().to_pylist()
    expected = [(job, sequence) for job, count in {"a": 20, "b": 20, "c": 10}.items() for sequence in range(count)]
    assert sorted((row["source"], row["sequence"]) for row in rows) == expected


def test_apply_outlasts_the_loss_of_the_leader(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    jobs = [f"job{index:02}" for index in range(40)]
    directory = write_directory(cluster, jobs)
    with ThreadPoolExecutor(1) as executor:
        command = executor.submit(cluster.try_command, "apply", directory, TIMEOUT_OPTION)
        wait_for_precondition(lambda: cluster.get_api("cluster")["jobs"] or command.done(), "a first job", 0.05)
        cluster.kill_process(cluster.get_leader())
    assert command.result().returncode == 0
    assert "0 submitted, 0 updated, 0 deleted, 40 unchanged" in cluster.run_command("apply", directory)


def test_pause_and_resume_select_the_jobs_of_a_table(cluster):
    cluster.run_command("apply", write_directory(cluster, "ab"))
    cluster.submit_job("other", "db.other")
    cluster.start_writer("w", dict.fromkeys(["a", "b", "other"], 1))

    assert "Job a is paused.\nJob b is paused.\n" in cluster.run_command("job", "pause", "--table=db.events")
    for job in "ab":
        cluster.require_status(job, phase="paused")
        append_sequences(cluster, job, range(5))
    save_sequences(cluster, "other", range(5))
    assert [cluster.get_status(job)["saved_row_count"] for job in "ab"] == [0, 0]

    cluster.run_command("job", "resume", "--table=db.events")
    for job in "ab":
        cluster.require_records(job, 5)
    assert "no job writes to table db.event" in cluster.try_command("job", "pause", "--table=db.event").stdout
    assert cluster.try_command("job", "pause", "a", "--table=db.events").returncode == 2
