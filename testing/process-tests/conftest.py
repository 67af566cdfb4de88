import contextlib
import os
import signal

import pytest

from harness.cluster import Cluster
from harness.conditions import SetupError
from harness.formats import FormatJob
from harness.kafka import Kafka
from harness.spark import open_spark

TEST_TIMEOUT_SECONDS = 900

# table-sim accepts any credentials. These values keep the AWS SDKs from using their default provider chains.
os.environ |= {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "test",
    "AWS_REGION": "us-east-1",
}
# The tests of memory use require the launcher's default heap sizes.
os.environ.pop("EPOCHSINK_JAVA_OPTS", None)


@pytest.fixture
def start_cluster():
    """Return a function that starts a Cluster, which is stopped after the test."""

    def raise_timeout(*_):
        raise SetupError(f"the test did not end within {TEST_TIMEOUT_SECONDS} s")

    with contextlib.ExitStack() as clusters:

        def start(**options):
            cluster = clusters.enter_context(contextlib.closing(Cluster()))
            cluster.start_services(**options)
            return cluster

        signal.signal(signal.SIGALRM, raise_timeout)
        signal.alarm(TEST_TIMEOUT_SECONDS)
        yield start
        signal.alarm(0)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture
def kafka(cluster):
    return Kafka(cluster)


@pytest.fixture
def spark(cluster):
    with open_spark(cluster) as session:
        yield session


@pytest.fixture
def create_job(cluster):
    """Return a function that creates a FormatJob. Its argument is a Kafka format, or None for JSON Lines."""
    cluster.start_pool_process("w0")
    return lambda source_format=None: FormatJob(cluster, source_format)


@pytest.hookimpl(trylast=True)
def pytest_terminal_summary(terminalreporter):
    """Repeat each traceback after the captured process logs, because testing/run prints only the end of the output."""
    for report in [*terminalreporter.getreports("error"), *terminalreporter.getreports("failed")]:
        terminalreporter.write_sep("=", f"{report.when} of {report.nodeid} failed")
        terminalreporter.write_line(report.longreprtext)
