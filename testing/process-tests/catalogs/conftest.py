import pytest


@pytest.fixture
def cluster(start_cluster):
    """A cluster without any process. Its jobs are small, so the optimizing compiler would only cost CPU time."""
    empty_cluster = start_cluster(starts_services=False)
    empty_cluster.uses_names_as_key_ids = False
    empty_cluster.java_options = "-XX:TieredStopAtLevel=1"
    return empty_cluster
