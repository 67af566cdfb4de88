"""Staged files of a writer in another language."""

import functools
import re
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow.fs import S3FileSystem

from harness.conditions import wait_until
from harness.tables import FAST_REWRITES, NO_COMPACTION, count_rows, list_data_files, require_rows
from minimal_writer import MinimalWriter

PROTO_DIRECTORY = Path(__file__).resolve().parents[3] / "protocol/src/main/proto"


def test_lz4_files_are_compacted(cluster, tmp_path, monkeypatch):
    check_compaction(cluster, tmp_path, monkeypatch, "lz4")


def test_brotli_file_stops_the_job_before_its_commit(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(pq, "write_table", functools.partial(pq.write_table, compression="brotli"))
    check_refusal(cluster, create_writer(cluster, tmp_path, monkeypatch), "has the codec BROTLI")


def test_invalid_text_stops_the_job_before_its_commit(cluster, tmp_path, monkeypatch):
    write_table = pq.write_table

    def write_invalid_text(rows, output):
        values = pa.array([b"\xff"] * len(rows)).view(pa.string())
        write_table(rows.set_column(2, rows.field(2).with_type(pa.string()), values), output)

    monkeypatch.setattr(pq, "write_table", write_invalid_text)
    check_refusal(cluster, create_writer(cluster, tmp_path, monkeypatch, text="string"), "not valid UTF-8")


def check_refusal(cluster, writer, reason):
    with pytest.raises(RuntimeError, match="JOB_STOPPED"):
        writer.run_until_saved(cluster.get_addresses(), 300)
    cluster.require_status("a", phase="failed")
    assert re.search(f"of writer w0 cannot be decoded: .* {reason}", cluster.get_status()["blocked_by"])
    assert count_rows(cluster) == 0


def check_compaction(cluster, tmp_path, monkeypatch, codec):
    monkeypatch.setattr(pq, "write_table", functools.partial(pq.write_table, compression=codec))
    create_writer(cluster, tmp_path, monkeypatch).run_until_saved(cluster.get_addresses(), 300)
    require_rows(cluster, "db.events", 30)
    # An idle table commits a rewrite every 10 s, so files that started at different times would need over 30 s.
    assert len(list_data_files(cluster)) == 3
    cluster.simulator.remove_properties(*NO_COMPACTION)
    assert wait_until(lambda: len(list_data_files(cluster)) == 1, 30, 2)


def create_writer(cluster, tmp_path, monkeypatch, **extra_columns):
    arguments = [f"--proto_path={PROTO_DIRECTORY}", f"--python_out={tmp_path}"]
    subprocess.run(["protoc", *arguments, *PROTO_DIRECTORY.glob("epochsink/v1/*.proto")], check=True)
    monkeypatch.syspath_prepend(tmp_path)
    cluster.submit_job(
        "a",
        columns={"slice": "long", "source_offset": "long"} | extra_columns,
        source={"type": "application", "slices": 1},
        table_properties=FAST_REWRITES | NO_COMPACTION,
    )
    endpoint = cluster.simulator.properties["s3.endpoint"]
    storage = S3FileSystem(access_key="test", secret_key="test", region="us-east-1", endpoint_override=endpoint)
    return MinimalWriter("a", "w0", storage, 30)
