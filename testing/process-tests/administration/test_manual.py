"""Commands and statements that are taken from the manual, and run as it prints them."""

import re

from cluster import REPOSITORY
from harness.records import save_sequences, start_job
from harness.spark import find_sql_error
from harness.tables import NO_COMPACTION, pause_and_settle, require_rows


def find_in_page(page, pattern):
    return re.search(pattern, (REPOSITORY / "docs" / page).read_text(), re.DOTALL)[1]


def test_command_that_lists_dead_letters(cluster):
    start_job(cluster)
    save_sequences(cluster, "a", range(10, 11), amount="invalid")
    require_rows(cluster, "db.events_dead_letters", 1)
    placeholders = {"NAME": "a", "FILE": cluster.properties_file}

    for page in ("operations.md", "reading-tables.md"):
        command = find_in_page(page, r"(job replay-dead-letters NAME --list[^`]*)`")
        result = cluster.try_command(*(placeholders.get(word, word) for word in command.split()))
        assert result.returncode == 0
        assert "source_offset" in result.stdout


def test_statements_that_undo_a_rollback(cluster, spark):
    start_job(cluster, table_properties=NO_COMPACTION)
    pause_and_settle(cluster)
    script = find_in_page("runbook.md", r"```sql\n([^`]*set_current_snapshot[^`]*)```")
    script = script.replace("analytics.events", "db.events").replace(
        "SNAPSHOT_ID", f"{cluster.simulator.get_head_id()}"
    )

    assert [find_sql_error(spark, statement) for statement in script.split(";")[:-1]] == [None, None]
