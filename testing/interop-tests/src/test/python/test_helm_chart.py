"""Runs the containers of the rendered Helm chart as local processes, with the secrets that the manual creates."""

import json
import os
import re
import ssl
import subprocess
from contextlib import ExitStack
from http.client import HTTPSConnection
from pathlib import Path

import yaml

from cluster import LAUNCHER, REPOSITORY, wait_until

SERVER_LAUNCHER = REPOSITORY / "dist/target/server/epochsink/bin/epochsink"
JOB_TEXT = "name: parcels\ntable: analytics.events\npool: main\nsource: {type: generator, events_per_second: 100}\n"


def render_chart(directory: Path, job_text: str) -> dict[tuple[str, str], dict]:
    (directory / "job.yaml").write_text(job_text)
    values = "--set=coordinators.replicas=1,writers.zones={a,b},secrets.kafka=epochsink-kafka"
    chart = REPOSITORY / "deploy/helm/epochsink"
    text = subprocess.check_output(["helm", "template", chart, values, f"--set-file=jobs.parcels={directory}/job.yaml"])
    return {(item["kind"], item["metadata"]["name"]): item for item in yaml.safe_load_all(text) if item}


def start_container(resources: dict, key: tuple[str, str], directory: Path, ports: list[int]) -> subprocess.Popen:
    """Replace the pod's mounts by directories, and its ports 7401 to 7403 by `ports` on loopback."""
    pod = resources[key]["spec"]["template"]["spec"]
    (container,) = pod["containers"]
    root = directory / key[1]
    volumes = {volume["name"]: volume for volume in pod["volumes"]}
    for mount in container["volumeMounts"]:
        volume, path = volumes.get(mount["name"], {}), root / mount["mountPath"].lstrip("/")
        path.mkdir(parents=True, exist_ok=True)
        if "secret" in volume:
            for file in (directory / volume["secret"]["secretName"]).iterdir():
                (path / file.name).write_bytes(file.read_bytes())
        if "configMap" in volume:
            for name, text in resources["ConfigMap", volume["configMap"]["name"]]["data"].items():
                (path / name).write_text(text)
    variables = {entry["name"]: entry.get("value", f"{key[1]}-0") for entry in container["env"]}

    def localize_text(text: str) -> str:
        text = re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], text)
        text = re.sub(r"(0\.0\.0\.0|coordinator-0\.epochsink):740(\d)", format_address, text)
        return re.sub("/(etc|var/lib)/epochsink", lambda match: f"{root}{match[0]}", text)

    def format_address(match: re.Match) -> str:
        return f"127.0.0.1:{ports[int(match[2]) - 1]}"

    environment = os.environ | {name: localize_text(value) for name, value in variables.items()}
    environment["PATH"] = f"{SERVER_LAUNCHER.parent}:{environment['PATH']}"
    command = container.get("command") or ["epochsink", *container["args"]]
    return subprocess.Popen([localize_text(word) for word in command], env=environment)


def fetch_readiness(port: int) -> int | None:
    """Like Kubernetes, do not verify the certificate. Return None while nothing listens."""
    connection = HTTPSConnection("127.0.0.1", port, timeout=5, context=ssl._create_unverified_context())
    try:
        connection.request("GET", "/readyz")
        return connection.getresponse().status
    except OSError:
        return None
    finally:
        connection.close()


def test_containers_submit_run_and_update_a_job(tmp_path: Path, reserve_port) -> None:
    def run_launcher(*arguments: str) -> bytes:
        return subprocess.check_output([LAUNCHER, *arguments], cwd=tmp_path)

    def get_status() -> dict:
        connection = [f"--coordinators=127.0.0.1:{ports[0]}", "--tls-directory=pki/admin"]
        return json.loads(run_launcher("job", "status", "parcels", "--json", "--timeout=2m", *connection))

    def submit_jobs(job_text: str, expected_exit_code: int = 0) -> None:
        key = ("Job", "epochsink-submit-jobs")
        assert start_container(render_chart(tmp_path, job_text), key, tmp_path, ports).wait() == expected_exit_code

    run_launcher("credentials", "init", "pki")
    run_launcher("credentials", "issue", "pki/pool", "--ca=pki/ca", "--role=writer", "--job=*")
    run_launcher("credentials", "issue", "pki/compaction", "--ca=pki/ca", "--role=compactor")
    directories = {"coordinator": "coordinator", "admin": "admin", "writer": "pool", "compactor": "compaction"}
    for role, name in directories.items():
        (tmp_path / f"epochsink-{role}-tls").symlink_to(f"pki/{name}")
    catalog_file = tmp_path / "epochsink-catalog/catalog.properties"
    catalog_file.parent.mkdir()
    (tmp_path / "epochsink-kafka").mkdir()
    (tmp_path / "epochsink-kafka/kafka.properties").touch()
    ports = [reserve_port(), reserve_port()]
    resources = render_chart(tmp_path, JOB_TEXT)

    with ExitStack() as cleanup:
        simulator = [LAUNCHER, "table-sim", "--data-directory=sim", f"--listen=127.0.0.1:{reserve_port()}"]
        processes = [subprocess.Popen([*simulator, f"--properties-file={catalog_file}"], cwd=tmp_path)]
        cleanup.callback(lambda: [(process.kill(), process.wait()) for process in processes])
        wait_until(catalog_file.exists, "the simulator is ready")
        http_ports = {name: reserve_port() for name in ["writer-a", "writer-b", "compactor"]}
        for name, port in http_ports.items():
            processes.append(start_container(resources, ("Deployment", name), tmp_path, [*ports, port]))
        wait_until(lambda: fetch_readiness(http_ports["writer-a"]) == 503, "a writer without coordinators is not ready")
        key = ("StatefulSet", "coordinator")
        processes.append(start_container(resources, key, tmp_path, [*ports, reserve_port()]))
        wait_until(lambda: fetch_readiness(http_ports["writer-a"]) == 200, "a writer without jobs is ready")

        submit_jobs(JOB_TEXT)
        wait_until(lambda: get_status()["saved_row_count"] > 0, "the job has saved rows")
        submit_jobs(JOB_TEXT + "epoch_interval: 2s\n")

        assert get_status()["epoch_interval_ms"] == 2000
        for writer_count in [3, 2]:
            submit_jobs(JOB_TEXT + f"epoch_interval: 2s\nwriters: {writer_count}\n")
            assert get_status()["target_writer_count"] == writer_count

        # The table's watermark has another slice count, so the job fails at its submission.
        run_launcher("job", "delete", "parcels", f"--coordinators=127.0.0.1:{ports[0]}", "--tls-directory=pki/admin")
        submit_jobs(JOB_TEXT.replace("100}", "100, slices: 7}"), expected_exit_code=1)
        assert get_status()["phase"] == "failed"
        assert [process.poll() for process in processes] == [None] * 5
