"""Reads of a table by PyIceberg, and table properties that shorten the periods of maintenance."""

import contextlib
import time
from datetime import datetime

from pyiceberg.exceptions import CommitFailedException, NoSuchTableError

from harness.conditions import wait_for_precondition

NO_MAINTENANCE = {"epochsink.maintenance.enabled": "false"}
NO_COMPACTION = {"epochsink.compaction.enabled": "false", "epochsink.manifest-merge.enabled": "false"}
FAST_REWRITES = {"epochsink.rewrite.interval-ms": "1000"}
SHORT_HISTORY = FAST_REWRITES | {"epochsink.expiry.max-snapshots": "30"}
SHORT_GRACE_PERIOD = {"epochsink.orphan-removal.grace-period-ms": "16000"}
SHORT_RETENTION = (
    SHORT_HISTORY
    | SHORT_GRACE_PERIOD
    | {"epochsink.expiry.history-retention-ms": "5000", "epochsink.expiry.history-interval-ms": "5000"}
)


def count_rows(cluster, table="db.events", **scan_options):
    """Return the number of rows, or None if the table does not exist or one of its files is unreadable."""
    with contextlib.suppress(NoSuchTableError, OSError):
        return cluster.load_table(table).scan(**scan_options).to_arrow().num_rows
    return None


def require_rows(cluster, table, row_count):
    wait_for_precondition(lambda: count_rows(cluster, table) == row_count, f"{row_count} rows in {table}")


def list_data_files(cluster, table="db.events"):
    return list(cluster.load_table(table).inspect.data_files()["file_path"].to_pylist())


def wait_for_final_files(cluster):
    wait_for_precondition(
        lambda: all(path.endswith("-f.parquet") for path in list_data_files(cluster)), "only final files", 1
    )


def commit_with_retries(action):
    def try_commit():
        with contextlib.suppress(CommitFailedException):
            action()
            return True
        return False

    wait_for_precondition(try_commit, "a commit without a conflict", 0.05)


def add_column(cluster, name, column_type, table="db.events"):
    commit_with_retries(lambda: cluster.load_table(table).update_schema().add_column(name, column_type).commit())


def get_table_time(table, name):
    """Return the summary value epochsink.table-`name` of the current snapshot in Unix seconds, or 0 without one."""
    snapshot = table.current_snapshot()
    text = snapshot and snapshot.summary.get(f"epochsink.table-{name}")
    return datetime.fromisoformat(text).timestamp() if text else 0


def pause_and_settle(cluster, job="a"):
    """Pause `job`, and return once the head of `main` has not changed for 3 s."""

    def is_head_stable():
        snapshot_id = cluster.simulator.get_head_id()
        time.sleep(3)
        return snapshot_id == cluster.simulator.get_head_id()

    cluster.run_command("job", "pause", job)
    wait_for_precondition(is_head_stable, "no further commit")


@contextlib.contextmanager
def pause_job(cluster, job="a"):
    """Pause `job` during the block, because a statement of Spark fails once its first snapshot has expired."""
    cluster.run_command("job", "pause", job)
    yield
    cluster.run_command("job", "resume", job)


def match_row_count(row_count):
    """Return the substring that selects the commit requests whose watermark has `row_count`."""
    return f'\\"row_count\\":{row_count},\\"dead_letter_count'
