"""Access to the history endpoint, and the commands for consumers."""

import pytest
import requests
from pyiceberg.exceptions import BadRequestError, NoSuchTableError

from cluster import LAUNCHER
from harness.conditions import check_precondition, wait_for_precondition
from harness.history import FAST_LOG, History
from harness.processes import allocate_address, parse_address
from harness.records import start_job

TOKEN = "0123456789abcdef0123"


def test_endpoint_needs_tls_and_a_token_and_is_read_only(cluster):
    start_job(cluster, table_properties=FAST_LOG | {"secret.of.the.table": "private"})
    catalog = f"--catalog-properties={cluster.properties_file}"
    address = allocate_address()
    host = f"--host={parse_address(address)[0]}"
    for arguments in (["init", "pki"], ["issue", "pki/history", "--ca=pki/ca", "--role=monitor", host]):
        check_precondition(cluster.try_command("credentials", *arguments).returncode == 0, "new credentials")
    tls, token_file = f"--tls-directory={cluster.directory}/pki/history", cluster.directory / "token"
    assert "refusing plaintext" in cluster.try_command("history", "--listen=0.0.0.0:0", catalog).stdout
    assert "--token-file is required" in cluster.try_command("history", "--listen=0.0.0.0:0", tls, catalog).stdout
    token_file.write_text("short\n")
    assert "at least 16" in cluster.try_command("history", f"--token-file={token_file}", catalog).stdout
    token_file.write_text(f"{TOKEN}\n")
    cluster.start_process(
        "history", [LAUNCHER, "history", f"--listen={address}", f"--token-file={token_file}", tls, catalog]
    )

    def send_request(method="GET", token=TOKEN):
        url, headers = f"https://{address}/v1/namespaces/db/tables/events", {"Authorization": f"Bearer {token}"}
        return requests.request(method, url, headers=headers, verify=f"{cluster.directory}/pki/ca/ca.crt", timeout=60)

    wait_for_precondition(lambda: "Serving commit logs" in cluster.read_log("history"), "the start of the endpoint")
    response = wait_for_precondition(send_request, "the first segment")

    assert set(response.json()) == {"metadata-location", "metadata"}
    assert response.json()["metadata"]["properties"] == {"gc.enabled": "false"}
    assert [send_request(token=token).status_code for token in ("", TOKEN[:-1], TOKEN + "0")] == [401] * 3
    assert [send_request(method).status_code for method in ("HEAD", "POST", "DELETE")] == [204, 405, 405]


def test_consumer_commands(cluster):
    history = History(cluster)
    start_job(cluster, table_properties=FAST_LOG)

    assert "db.events__rollup: starts with the 10 rows" in history.run_consumer_command("create", "rollup")
    assert history.load_table("db.events__rollup").scan().to_arrow().num_rows == 10
    assert "already has the consumer" in history.try_consumer_command("create", "rollup").stdout
    assert "expected up to 64 lower-case" in history.try_consumer_command("create", "../x").stdout
    assert "and stops at corrections" in history.run_consumer_command("list")
    history.run_consumer_command("delete", "rollup")
    assert history.run_consumer_command("list") == ""
    with pytest.raises(NoSuchTableError):
        history.load_table("db.events__rollup")

    cluster.simulator.update_table({"action": "set-properties", "updates": {"epochsink.commit-log.enabled": "false"}})
    with pytest.raises(BadRequestError, match=r"commit log of table db\.events is off"):
        history.load_table()
