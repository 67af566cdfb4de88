"""PyIceberg reads, inspects and corrects the final files of a partition that gets no more data."""

from typing import Any

import pyarrow.parquet as parquet
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.manifest import ManifestEntryStatus
from pyiceberg.table import Table

from cluster import JOB, TABLE, Cluster, wait_until

ROWS_PER_BATCH = 500


def is_compacted(table: Table) -> bool:
    snapshot = table.refresh().current_snapshot()
    assert snapshot is not None
    manifests = snapshot.manifests(table.io)
    return [(manifest.added_files_count, manifest.existing_files_count) for manifest in manifests] == [(0, 2)]


def try_delete(table: Table, condition: str) -> bool:
    try:
        table.refresh().delete(condition)
    except CommitFailedException:
        return False
    return True


def test_inspects_and_deletes_from_sorted_final_files(cluster: Cluster) -> None:
    job_file = cluster.write_job(
        {"id": "long", "depot": "int", "state": "string"},
        partition_by=["depot"],
        sort_by=["state desc", "id"],
        table_properties={"epochsink.rewrite.interval-ms": "200"},
    )
    cluster.start(job_file)
    rows: list[dict[str, Any]] = []
    for _ in range(2):
        indexes = range(len(rows), len(rows) + ROWS_PER_BATCH)
        rows += [{"id": -index, "depot": index % 2, "state": f"state-{index % 7}"} for index in indexes]
        cluster.append_rows("scans.jsonl", rows[-ROWS_PER_BATCH:])
        table = cluster.wait_for_rows(len(rows))
        wait_until(lambda: is_compacted(cluster.load_table()), "each partition has one final file")

    entries = table.refresh().inspect.entries().to_pylist()
    assert [entry["status"] for entry in entries] == [ManifestEntryStatus.EXISTING] * 2
    for entry in entries:
        assert table.snapshot_by_id(entry["snapshot_id"]) is not None
        data_file = entry["data_file"]
        assert data_file["sort_order_id"] == table.sort_order().order_id
        file = parquet.ParquetFile(table.io.new_input(data_file["file_path"]).open())
        expected = [row for row in reversed(rows) if row["depot"] == data_file["partition"]["depot"]]
        assert file.read().to_pylist() == sorted(expected, key=lambda row: row["state"], reverse=True)
        column = file.metadata.row_group(0).column(2)
        assert column.has_dictionary_page
        assert column.has_column_index

    # PyIceberg does not retry a commit that loses to an epoch.
    cluster.run_job_command("pause", JOB)
    wait_until(lambda: try_delete(table, "state = 'state-3'"), "the delete has landed")

    remaining = table.refresh().scan().to_arrow().sort_by([("id", "descending")]).to_pylist()
    assert remaining == [row for row in rows if row["state"] != "state-3"]
    cluster.run_launcher("audit", TABLE, f"--catalog-properties={cluster.directory}/run/catalog.properties")
