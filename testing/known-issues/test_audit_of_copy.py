"""The audit of a registered copy whose owner's job continues. CONTROL=1 registers the copy after the last epoch."""

import os
import time

from harness.conditions import check_precondition, known_issue
from harness.records import Producer, start_job
from harness.tables import pause_and_settle

COPY_PROTECTION = {"gc.enabled": "false", "write.metadata.delete-after-commit.enabled": "false"}


@known_issue(seconds=110, strict=False)
def test_audit_passes_on_intact_copy(cluster):
    start_job(cluster, epoch_interval="100ms", table_properties=COPY_PROTECTION)
    if not os.environ.get("CONTROL"):
        cluster.simulator.register_copy()
        check_precondition(cluster.run_audit("db.copy").returncode == 0, "a passed audit of the new copy")
    producer = Producer(cluster, "a", interval_seconds=0.1)
    cluster.require_epochs("a", 200)
    producer.loop.stop()
    pause_and_settle(cluster)
    if os.environ.get("CONTROL"):
        cluster.simulator.register_copy()
    # The audit ignores ledger entries of the last 30 s.
    time.sleep(31)
    result = cluster.run_audit("db.copy")
    assert result.returncode == 0, result.stdout
