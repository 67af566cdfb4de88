"""Runs moto at the address HOST:PORT, with the optimistic locking of Glue's UpdateTable, which moto lacks."""

import logging
import sys
import threading

from moto.glue.exceptions import GlueClientError
from moto.glue.responses import GlueResponse
from moto.server import ThreadedMotoServer

TABLE_LOCK = threading.Lock()
get_table, update_table = GlueResponse.get_table, GlueResponse.update_table


def get_table_atomically(response):
    with TABLE_LOCK:
        return get_table(response)


def update_table_if_current(response):
    with TABLE_LOCK:
        parameters = response.parameters
        table = response.glue_backend.get_table(parameters["DatabaseName"], parameters["TableInput"]["Name"])
        current_version = table.as_dict()["VersionId"]
        if parameters.get("VersionId", current_version) != current_version:
            raise GlueClientError("ConcurrentModificationException", f"The current VersionId is {current_version}")
        return update_table(response)


GlueResponse.get_table, GlueResponse.update_table = get_table_atomically, update_table_if_current
logging.getLogger("werkzeug").setLevel(logging.WARNING)
host, port = sys.argv[1].split(":")
ThreadedMotoServer(host, int(port)).start()
threading.Event().wait()
