"""table-sim: its faults, and the requests of another client of its catalog and storage."""

import requests
from pyarrow.fs import FileSelector, S3FileSystem
from pyiceberg.catalog import load_catalog

from cluster import LAUNCHER
from harness.conditions import PRECONDITION_TIMEOUT_SECONDS, check_precondition, wait_for_precondition
from harness.processes import allocate_address

# table-sim applies no latency or fault to this access key id.
CHECKER_ACCESS_KEY = "checker"


class TableSimulator:
    def __init__(self, processes, name, properties_file, commit_latency="20,100", address=None):
        command = [
            LAUNCHER,
            "table-sim",
            f"--data-directory={processes.directory / name}",
            f"--listen={address or allocate_address()}",
            f"--properties-file={properties_file}",
            f"--commit-latency={commit_latency}",
        ]
        processes.start_process(name, command, {"EPOCHSINK_JAVA_OPTS": "-Xmx2g -XX:TieredStopAtLevel=1"})
        wait_for_precondition(properties_file.exists, "a running table-sim", 0.1)
        lines = properties_file.read_text().replace("\\", "").splitlines()
        self.properties = dict(line.split("=", 1) for line in lines if "=" in line and not line.startswith("#"))
        self.uri = self.properties["uri"]

    def send_request(self, method, path, **keys):
        response = requests.request(method, f"{self.uri}/{path}", timeout=PRECONDITION_TIMEOUT_SECONDS, **keys)
        check_precondition(response.ok, f"success of {method} {path}: {response.status_code} {response.text[:300]}")
        return response

    def add_fault(self, name, target, action, status=None, probability=1, **fault_filter):
        fault = {
            "target": target,
            "action": action,
            "filter": fault_filter,
            "frequency": {"max_count": 1_000_000, "probability": probability},
        }
        self.send_request("PUT", f"_control/faults/{name}", json=fault | ({"status": status} if status else {}))

    def remove_fault(self, name):
        self.send_request("DELETE", f"_control/faults/{name}")

    def count_fault_matches(self, name):
        reply = self.send_request("GET", f"_control/faults/{name}").json()
        return reply if isinstance(reply, int) else next(iter(reply.values()))

    def wait_for_fault(self, name):
        wait_for_precondition(lambda: self.count_fault_matches(name), f"a request that matches the fault {name}", 0.1)

    def set_latency(self, name, median_millis, p99_millis):
        settings = self.send_request("GET", "_control/settings").json()
        self.send_request(
            "PUT",
            "_control/settings",
            json=settings | {name: {"median_millis": median_millis, "p99_millis": p99_millis}},
        )

    def load_catalog(self):
        return load_catalog(
            "default", **self.properties | {"s3.access-key-id": CHECKER_ACCESS_KEY, "s3.resolve-region": "false"}
        )

    def update_table(self, *updates, table="events"):
        """Commit `updates` without a requirement. The commit can still conflict with a concurrent one."""
        wait_for_precondition(lambda: self.try_update([], updates, table), f"a commit of {updates}")

    def try_update(self, requirements, updates, table="events"):
        body = {"requirements": requirements, "updates": updates}
        return requests.post(
            f"{self.uri}/v1/namespaces/db/tables/{table}", json=body, timeout=PRECONDITION_TIMEOUT_SECONDS
        ).ok

    def set_properties(self, properties, table="events"):
        self.update_table({"action": "set-properties", "updates": properties}, table=table)

    def remove_properties(self, *names, table="events"):
        self.update_table({"action": "remove-properties", "removals": names}, table=table)

    def set_reference(self, name, snapshot_id, table="events", **keys):
        """Move the branch `main`, or create the tag `name`."""
        reference = {"ref-name": name, "type": "branch" if name == "main" else "tag", "snapshot-id": snapshot_id}
        self.update_table({"action": "set-snapshot-ref", **reference, **keys}, table=table)

    def get_head_id(self, table="events"):
        return self.load_catalog().load_table(f"db.{table}").metadata.current_snapshot_id

    def register_copy(self):
        """Register the current metadata file of db.events as db.copy, and return its location."""
        location = self.load_catalog().load_table("db.events").metadata_location
        self.send_request("POST", "v1/namespaces/db/register", json={"name": "copy", "metadata-location": location})
        return location

    def open_storage(self):
        return S3FileSystem(
            endpoint_override=self.properties["s3.endpoint"],
            access_key=CHECKER_ACCESS_KEY,
            secret_key="test",
            region="us-east-1",
        )

    def list_objects(self, suffix=".parquet"):
        """Return the FileInfo of the objects under the location of db.events whose names end in `suffix`, by URI."""
        prefix = self.load_catalog().load_table("db.events").location().removeprefix("s3://")
        files = self.open_storage().get_file_info(FileSelector(prefix, recursive=True))
        return {f"s3://{file.path}": file for file in files if file.is_file and file.path.endswith(suffix)}

    def delete_object(self, location):
        self.send_request("DELETE", location.removeprefix("s3://"))
