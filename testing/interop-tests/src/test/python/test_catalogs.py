"""A job on real catalogs and MinIO, with kills, maintenance, and Trino as another client and as the reader."""

from collections.abc import Iterator

import pytest
from engines import Trino

from cluster import TABLE, Cluster, wait_until
from feeder import BATCH_SIZE, COLUMNS, DEPOT_COUNT, Feeder, assert_prefixes
from servers import TOOLS, start_nessie, start_postgresql

OUTSIDE_DEPOT = DEPOT_COUNT


@pytest.fixture(params=[start_postgresql, start_nessie])
def catalog(request, reserve_port, minio_properties) -> Iterator[dict[str, str]]:
    with request.param(reserve_port, minio_properties) as properties:
        yield properties


@pytest.fixture
def trino(catalog, tmp_path_factory) -> Iterator[Trino]:
    server = Trino(catalog, tmp_path_factory.mktemp("trino"), TOOLS / "trino/opt/trino-server")
    with server.process:
        try:
            yield server
        finally:
            server.process.kill()


def test_saves_and_compacts_each_row_once_through_kills(catalog, trino: Trino, cluster: Cluster) -> None:
    def read_keys() -> list[tuple[int, int]]:
        keys = trino.run_query(f"SELECT depot, sequence FROM lake.{TABLE}").rows
        assert_prefixes(keys)
        return keys

    def count_rows(query: str) -> int:
        return trino.run_query(f"SELECT count(*) FROM ({query})").rows[0][0]

    job_file = cluster.write_job(
        COLUMNS,
        partition_by=["depot"],
        sort_by=["sequence"],
        table_properties={"epochsink.rewrite.interval-ms": "200"},
    )
    with Feeder(cluster, adds_bad_records=True) as feeder:
        cluster.start(job_file, catalog)
        trino.wait_until_ready()
        # A retried commit of this Trino version can drop files, so it must not race with epochs.
        cluster.stop()
        trino.run_query(f"INSERT INTO lake.{TABLE} (depot, sequence) VALUES ({OUTSIDE_DEPOT}, 0)")
        for process_id in ["w0", "c0"]:
            cluster.start(job_file, catalog)
            row_count = feeder.row_count
            wait_until(lambda minimum=row_count: len(read_keys()) > minimum, "the job has caught up")
            cluster.kill_process(process_id)
        cluster.start(job_file, catalog)

    wait_until(lambda: len(read_keys()) == feeder.row_count + 1, "every row is saved")
    files = f'SELECT DISTINCT "$path" FROM lake.{TABLE}'
    wait_until(lambda: count_rows(files) <= 2 * DEPOT_COUNT + 1, "each partition has at most two files")
    dead_letters = f"SELECT * FROM lake.{TABLE}_dead_letters"
    wait_until(lambda: count_rows(dead_letters) == feeder.row_count // BATCH_SIZE, "every dead letter is published")
    assert len(read_keys()) == feeder.row_count + 1
    cluster.run_launcher("audit", TABLE, f"--catalog-properties={cluster.directory}/run/catalog.properties")
