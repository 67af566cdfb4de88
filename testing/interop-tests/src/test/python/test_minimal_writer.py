import subprocess
from pathlib import Path

import pytest
from pyarrow.fs import S3FileSystem

from cluster import JOB, REPOSITORY, TIMEOUT_SECONDS, Cluster
from minimal_writer import MinimalWriter

SLICE_COUNT = 3


def test_python_writer_commits_and_its_successor_resumes(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    proto_arguments = [f"--proto_path={REPOSITORY}/protocol/src/main/proto", f"--python_out={tmp_path}"]
    proto_files = Path(REPOSITORY).glob("protocol/src/main/proto/epochsink/v1/*.proto")
    subprocess.run(["protoc", *proto_arguments, *proto_files], check=True)
    monkeypatch.syspath_prepend(tmp_path)
    columns = {"slice": "long", "source_offset": "long"}
    cluster.start(cluster.write_job(columns, writers=1, source={"type": "application", "slices": SLICE_COUNT}))
    cluster_file = cluster.read_cluster_file()
    catalog = cluster_file["catalog"]
    storage = S3FileSystem(
        access_key=catalog["s3.access-key-id"],
        secret_key=catalog["s3.secret-access-key"],
        region=catalog["s3.region"],
        endpoint_override=catalog["s3.endpoint"],
    )

    for writer_id, end_offset in (("first", 25), ("second", 40)):
        writer = MinimalWriter(JOB, writer_id, storage, end_offset)
        writer.run_until_saved(cluster_file["coordinators"][0], TIMEOUT_SECONDS)

        rows = cluster.load_table().scan().to_arrow().to_pylist()
        expected = [(index, offset) for index in range(SLICE_COUNT) for offset in range(end_offset)]
        assert sorted((row["slice"], row["source_offset"]) for row in rows) == expected
