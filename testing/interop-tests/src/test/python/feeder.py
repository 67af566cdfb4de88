"""Continuous input, so that readers and other committers run during ingestion."""

import threading
from collections import defaultdict
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import Self

from cluster import Cluster, Row

COLUMNS = {"depot": "int", "sequence": "long", "event_time": "timestamptz", "amount_cents": "long"}
DEPOT_COUNT = 4
START_TIME = datetime(2027, 1, 7, tzinfo=UTC)
ROWS_PER_HOUR = 200
BATCH_SIZE = 10


def create_row(depot: int, sequence: int) -> Row:
    event_time = START_TIME + timedelta(hours=1) * sequence / ROWS_PER_HOUR
    return {"depot": depot, "sequence": sequence, "event_time": event_time.isoformat(), "amount_cents": 100}


def assert_prefixes(keys: Iterable[tuple[int, int]]) -> None:
    """Assert that the (depot, sequence) pairs hold a prefix of each depot's file, with no gap and no duplicate."""
    sequences_by_depot = defaultdict(list)
    for depot, sequence in keys:
        sequences_by_depot[depot].append(sequence)
    for sequences in sequences_by_depot.values():
        assert sorted(sequences) == list(range(len(sequences)))


class Feeder:
    """Appends to one file per depot while it is entered. With `adds_bad_records`, each batch has one bad line."""

    def __init__(self, cluster: Cluster, adds_bad_records: bool = False) -> None:
        self.next_sequence = 0
        self._cluster = cluster
        self._adds_bad_records = adds_bad_records
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._append_until_stopped)
        self._append_batch()

    @property
    def row_count(self) -> int:
        return DEPOT_COUNT * self.next_sequence

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._thread.join()

    def _append_until_stopped(self) -> None:
        while not self._stopped.wait(0.1):
            self._append_batch()

    def _append_batch(self) -> None:
        for depot in range(DEPOT_COUNT):
            rows = [create_row(depot, self.next_sequence + index) for index in range(BATCH_SIZE)]
            if self._adds_bad_records:
                rows.insert(0, rows[0] | {"amount_cents": "unknown"})
            self._cluster.append_rows(f"depot-{depot}.jsonl", rows)
        self.next_sequence += BATCH_SIZE
