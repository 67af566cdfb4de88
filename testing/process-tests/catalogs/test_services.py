"""One job on each catalog service, through kills, compaction, expiry and orphan removal."""

import pytest

from harness import catalogs
from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, wait_until
from harness.records import Producer, append_records
from harness.tables import SHORT_RETENTION, assert_records_saved_once

SERVICES = [
    catalogs.start_unity,
    catalogs.start_glue,
    catalogs.start_hive,
    catalogs.start_glue_profile,
    catalogs.start_s3_tables_profile,
    catalogs.start_lakekeeper_profile,
]
MAX_SNAPSHOT_COUNT = 60
MAX_METADATA_BYTES = 150_000


@pytest.mark.parametrize("start_service", SERVICES)
def test_job_saves_each_record_once_and_keeps_the_table_small(request, cluster, start_service):
    if start_service is catalogs.start_unity and not catalogs.has_private_network():
        assert catalogs.run_test_in_private_network(f"{request.path}::{request.node.name}") == 0
        return
    service = start_service(cluster)
    cluster.use_service(service)
    cluster.start_coordinators(1)
    cluster.start_writer("w0", {"a": 1})
    producer = Producer(cluster, "a", interval_seconds=0.1)
    append_records(producer.directory / "bad.jsonl", [b"not JSON"])
    cluster.submit_job("a", table_properties=SHORT_RETENTION, epoch_interval="250ms")
    for process in ("w0", "c0"):
        cluster.require_epochs("a", 15)
        cluster.restart_process(process)
    cluster.require_epochs("a", MAX_SNAPSHOT_COUNT)
    producer.loop.stop()

    assert_records_saved_once(cluster, producer, dead_letter_count=1)
    assert wait_until(lambda: len(list(cluster.load_table().scan().plan_files())) <= 2, PRECONDITION_TIMEOUT_SECONDS)
    metadata = cluster.load_table().metadata
    assert len(metadata.snapshots) <= MAX_SNAPSHOT_COUNT < metadata.last_sequence_number
    assert len(metadata.model_dump_json()) < MAX_METADATA_BYTES
    assert_records_saved_once(cluster, producer, dead_letter_count=1)
    assert cluster.run_audit().returncode == 0
    assert "failing" not in cluster.run_command("table", "status", "db.events")
