"""Proxies that cut links between processes, interrupt one request, or stand in for an HTTP service."""

import contextlib
import http.server
import json
import select
import socket
import socketserver
import sys
import threading

from harness.processes import PROGRAM_DIRECTORY, allocate_address, parse_address


class LinkProxy:
    """Controls the process "proxy", which runs programs/link_proxy.py."""

    def __init__(self, processes):
        self.processes, self.state = processes, {"routes": {}, "pids": {}, "blocked": []}
        self._write_state()
        processes.start_process("proxy", [sys.executable, PROGRAM_DIRECTORY / "link_proxy.py", "proxy.json"])

    def _write_state(self):
        temporary_path = self.processes.directory / "proxy.tmp"
        temporary_path.write_text(json.dumps(self.state))
        temporary_path.rename(temporary_path.with_suffix(".json"))

    def add_route(self, address, server_name, target_address=None):
        """Forward `address` to `target_address`, which defaults to a new one and is returned."""
        self.state["routes"][address] = [server_name, target_address or allocate_address()]
        self._write_state()
        return self.state["routes"][address][1]

    def add_client(self, name):
        self.state["pids"][name] = self.processes.processes[name].pid
        self._write_state()

    def block_links(self, name, other_names):
        """Hold the bytes between the process `name` and each of `other_names`."""
        self.state["blocked"] = [sorted([name, other_name]) for other_name in other_names]
        self._write_state()

    def unblock_links(self):
        self.block_links(None, [])


def start_pausing_proxy(cluster, node, marker):
    """Return an address that forwards to `node`, and pauses it before the first request with the bytes `marker`."""
    is_interrupted = threading.Event()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with (
                contextlib.suppress(OSError),
                socket.create_connection(parse_address(cluster.nodes[node]["listen"])) as server,
            ):
                while True:
                    source = select.select([self.request, server], [], [])[0][0]
                    if not (data := source.recv(65536)):
                        return
                    if source is self.request and marker in data and not is_interrupted.is_set():
                        is_interrupted.set()
                        cluster.pause_process(node)
                    (server if source is self.request else self.request).sendall(data)

    address = allocate_address()
    proxy = socketserver.ThreadingTCPServer(parse_address(address), Handler)
    proxy.daemon_threads = True
    cluster.start_server(proxy)
    return address


def start_http_server(processes, handle_request, address=None):
    """Return the URL of a server. `handle_request(method, path, headers, body)` returns a status and JSON text."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def send_reply(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with contextlib.suppress(OSError):
                status, text = handle_request(self.command, self.path, self.headers, body)
                self.send_response_only(status)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(text.encode())))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(text.encode())

        do_GET = do_POST = do_HEAD = send_reply

    address = address or allocate_address()
    processes.start_server(http.server.ThreadingHTTPServer(parse_address(address), Handler))
    return f"http://{address}"
