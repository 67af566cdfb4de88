"""Processes without a key of their own. MinIO limits each vended key to one table's directory and a few seconds."""

import grpc
import pytest

from harness import catalogs
from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, check_precondition, wait_for_precondition, wait_until
from harness.records import Producer, append_records
from harness.tables import SHORT_RETENTION, assert_records_saved_once

TLS_HOST = "coordinators.test"


def fetch_credential(cluster, table="events"):
    headers = {"X-Iceberg-Access-Delegation": "vended-credentials"}
    response = cluster.simulator.send_request("GET", f"v1/lake/namespaces/db/tables/{table}", headers=headers)
    return response.json()["config"]


def request_credentials(cluster, certificate_name, table):
    """Return the status code of a call of Credentials.GetCredentials."""
    files = [
        (cluster.directory / "pki" / certificate_name / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")
    ]
    options = [("grpc.ssl_target_name_override", TLS_HOST), ("grpc.enable_http_proxy", 0)]
    with grpc.secure_channel(cluster.nodes["c0"]["listen"], grpc.ssl_channel_credentials(*files), options) as channel:
        call = channel.unary_unary("/epochsink.v1.Credentials/GetCredentials")
        # Field 1, a string of fewer than 128 bytes.
        return call.future(bytes([0x0A, len(table)]) + table.encode(), PRECONDITION_TIMEOUT_SECONDS).code()


def issue_certificates(cluster, monkeypatch):
    pki = cluster.directory / "pki"
    roles = {"a": ["writer", "--job=a"], "other": ["writer", "--job=other"], "compactor": ["compactor"]}
    commands = [["init", pki, f"--host={TLS_HOST}", f"--host={cluster.nodes['c0']['http'].split(':')[0]}"]]
    commands += [["issue", pki / name, f"--ca={pki}/ca", "--role", *role] for name, role in roles.items()]
    for command in commands:
        check_precondition(cluster.try_command("credentials", *command).returncode == 0, f"success of {command}")
    monkeypatch.setenv("EPOCHSINK_TLS_DIRECTORY", str(pki / "admin"))
    cluster.http_scheme = "https"
    cluster.http_options = {"verify": f"{pki}/admin/ca.crt", "cert": (f"{pki}/admin/tls.crt", f"{pki}/admin/tls.key")}
    return pki


def test_credentials_are_renewed_through_failovers_and_never_stored(cluster, monkeypatch):
    cluster.use_service(catalogs.start_polaris_profile(cluster))
    cluster.define_node("c0")
    pki = issue_certificates(cluster, monkeypatch)
    cluster.start_coordinators(3, f"--tls-directory={pki}/coordinator")
    cluster.start_writer("w0", {"a": 1}, f"--tls-directory={pki}/a")
    compactor_options = [f"--catalog-properties={cluster.properties_file}", f"--tls-directory={pki}/compactor"]
    cluster.start_process(
        "compactor",
        [cluster.launcher, "compactor", f"--coordinators={cluster.get_addresses()}", *compactor_options],
        {"EPOCHSINK_JAVA_OPTS": cluster.java_options},
    )
    producer = Producer(cluster, "a", interval_seconds=0.1)
    append_records(producer.directory / "bad.jsonl", [b"not JSON"])
    cluster.submit_job("a", table_properties=SHORT_RETENTION, epoch_interval="250ms")
    first_credential, secrets = fetch_credential(cluster), set()
    cluster.start_loop(lambda: secrets.add(fetch_credential(cluster)["s3.secret-access-key"]), 1)

    # Each node is down for a renewal, so the writer's credentials come from at least two.
    for node in cluster.nodes:
        cluster.kill_process(node)
        secret_count = len(secrets) + 2
        wait_for_precondition(lambda minimum=secret_count: len(secrets) >= minimum, "two further credentials")
        cluster.require_progress("a")
        cluster.restart_process(node)
        cluster.wait_for_ready_nodes()
    cluster.restart_process("w0")
    cluster.require_progress("a")
    producer.loop.stop()

    assert_records_saved_once(cluster, producer, dead_letter_count=1)
    assert wait_until(lambda: len(list(cluster.load_table().scan().plan_files())) <= 2, PRECONDITION_TIMEOUT_SECONDS)
    assert "Working for the node" in cluster.read_log("compactor")
    assert "Status Code: 403" not in cluster.read_log("compactor")
    replay = cluster.try_command("job", "replay-dead-letters", "a", "--catalog-properties", cluster.properties_file)
    assert "1 still do not fit" in replay.stdout
    assert cluster.run_audit().returncode == 0

    # The store enforces the expiry and the scope, so the job above cannot have used an old key or another table's.
    def open_metadata(credential):
        location = cluster.load_table().metadata_location.removeprefix("s3://")
        catalogs.open_storage(credential).open_input_stream(location).read()

    for refused_credential in (first_credential, fetch_credential(cluster, "events_dead_letters")):
        with pytest.raises(OSError, match="ACCESS_DENIED"):
            open_metadata(refused_credential)

    granted = [("a", "db.events"), ("compactor", "db.events"), ("compactor", "db.events_dead_letters")]
    denied = [
        ("other", "db.events"),
        ("a", "db.events_dead_letters"),
        ("compactor", "db.other"),
        ("admin", "db.events"),
    ]
    assert {request_credentials(cluster, *request) for request in granted} == {grpc.StatusCode.OK}
    assert {request_credentials(cluster, *request) for request in denied} == {grpc.StatusCode.PERMISSION_DENIED}

    texts = [cluster.fetch_page(node, path).content for node in cluster.nodes for path in ("metrics", "api/jobs/a")]
    for name in list(cluster.processes.keys() - {"sim", "minio"}):
        cluster.kill_process(name)
    # MinIO keeps its sessions below .minio.sys.
    texts += [
        path.read_bytes() for path in cluster.directory.rglob("*") if path.is_file() and ".minio.sys" not in path.parts
    ]
    assert any(b"epochsink.credentials-table" in text for text in texts)
    assert not [secret for secret in set(secrets) if any(secret.encode() in text for text in texts)]


def test_job_whose_ledger_has_no_credentials_is_refused(cluster):
    service = catalogs.start_polaris_profile(cluster)
    service.properties = {"uri": cluster.simulator.uri} | catalogs.DELEGATION
    cluster.use_service(service)
    cluster.start_coordinators(1)
    result = cluster.try_submission("a")
    assert result.returncode != 0
    assert "epochsink.state.location" in result.stdout
