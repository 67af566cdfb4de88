"""Many Kafka jobs of one process, whose broker is a network round trip away."""

import contextlib
import socket
import socketserver
import threading
import time

import pytest

from harness.conditions import wait_until
from harness.kafka import Kafka
from harness.processes import allocate_address, parse_address
from harness.records import create_records

JOB_COUNT = 20
ROUND_TRIP_SECONDS = 0.07


def copy_bytes(source, target, delay_seconds):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 20):
            time.sleep(delay_seconds)
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


class DelayedKafka(Kafka):
    """One broker with a second listener, `delayed_address`, whose requests wait for ROUND_TRIP_SECONDS in a proxy."""

    def __init__(self, cluster):
        self.delayed_address, self.bound_address = allocate_address(), allocate_address()
        proxy = socketserver.ThreadingTCPServer(parse_address(self.delayed_address), self._forward_connection)
        proxy.daemon_threads = True
        cluster.start_server(proxy)
        super().__init__(cluster)

    def _forward_connection(self, client, *_):
        with contextlib.suppress(OSError), socket.create_connection(parse_address(self.bound_address)) as broker:
            threading.Thread(target=copy_bytes, args=(broker, client, 0), daemon=True).start()
            copy_bytes(client, broker, ROUND_TRIP_SECONDS)

    def _start_node(self, node_id, settings):
        listener_settings = {
            "listeners": f"{settings['listeners']},DELAYED://{self.bound_address}",
            "advertised.listeners": f"PLAINTEXT://{self.servers},DELAYED://{self.delayed_address}",
            "listener.security.protocol.map": "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,DELAYED:PLAINTEXT",
        }
        super()._start_node(node_id, settings | listener_settings)


@pytest.mark.duration(90)
def test_process_reads_many_jobs_from_a_distant_broker(cluster):
    kafka, jobs, job_files = DelayedKafka(cluster), [f"j{index}" for index in range(JOB_COUNT)], []
    for job in jobs:
        kafka.create_topic(job)
        kafka.send_records(job, create_records(job, range(10)))
        source = kafka.create_source(job, bootstrap_servers=kafka.delayed_address)
        job_files.append(cluster.write_job_file(job, pool="main", source=source))
    cluster.run_command("job", "submit", *job_files)
    cluster.start_pool_process("w0")

    def list_unsaved_jobs():
        return [job for job in jobs if cluster.get_status(job)["saved_row_count"] < 10]

    wait_until(lambda: not list_unsaved_jobs(), 60, 1)
    assert list_unsaved_jobs() == []
