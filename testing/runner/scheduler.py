"""Starts tasks, the longest first, while their recorded CPU use fits the machine and it has spare CPU."""

import os
import re
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path

from runner.costs import Cost
from runner.load import LoadMonitor
from runner.task import Kind, Result, Task, run_task

# A task uses several times its average while its JVMs start, so it counts as at least this, and starts are spaced.
MIN_CORE_COUNTS = {Kind.NORMAL: 1, Kind.TIME_LIMIT: 2.5, Kind.BACKGROUND: 4}
START_INTERVAL_SECONDS = 0.5
RESERVED_CORE_COUNT = 8
MIN_AVAILABLE_MEMORY_FRACTION = 0.25
# Recorded costs are averages from one machine. They predict neither bursts, nor a slower or shared machine.
MIN_SPARE_CPU_FRACTION = 1 / 3


def has_available_memory() -> bool:
    sizes = dict(re.findall(r"(\w+): +(\d+)", Path("/proc/meminfo").read_text()))
    return int(sizes["MemAvailable"]) >= int(sizes["MemTotal"]) * MIN_AVAILABLE_MEMORY_FRACTION


class Scheduler:
    def __init__(self, tasks: Sequence[Task], costs: Mapping[str, Cost]) -> None:
        self.costs = costs
        self.core_ids = sorted(os.sched_getaffinity(0))
        self.pending = sorted(tasks, key=lambda task: -costs[task.name].seconds)
        self.running: dict[Task, Future[Result]] = {}
        self.load_monitor = LoadMonitor()

    def run_tasks(self) -> Iterator[Result]:
        """Run each task once, and yield the results in the order of their completion."""
        with ProcessPoolExecutor(2 * len(self.core_ids)) as executor:
            while self.pending or self.running:
                for task in filter(None, map(self.select_task, Kind)):
                    self.pending.remove(task)
                    self.running[task] = executor.submit(run_task, task, self.get_core_ids(task.kind))
                time.sleep(START_INTERVAL_SECONDS)
                self.load_monitor.add_sample()
                for task in [each for each, future in self.running.items() if future.done()]:
                    yield self.running.pop(task).result()

    def get_core_ids(self, kind: Kind) -> list[int]:
        """On a small machine the result is empty until the tasks with time limits have ended."""
        if kind is Kind.TIME_LIMIT:
            return self.core_ids[:RESERVED_CORE_COUNT]
        is_reserved = any(task.kind is Kind.TIME_LIMIT for task in [*self.pending, *self.running])
        return self.core_ids[RESERVED_CORE_COUNT:] if is_reserved else self.core_ids

    def select_task(self, kind: Kind) -> Task | None:
        """Return the longest pending task of `kind` if it can start now."""
        task = next((each for each in self.pending if each.kind is kind), None)
        core_ids = self.get_core_ids(kind)
        if not task or not core_ids or (self.running and not has_available_memory()):
            return None
        peers = [each for each in self.running if each.kind is kind]
        required_count = sum(max(MIN_CORE_COUNTS[kind], self.costs[each.name].core_count) for each in [task, *peers])
        has_spare_cpu = self.load_monitor.get_spare_fraction(core_ids) >= MIN_SPARE_CPU_FRACTION
        return task if not peers or (required_count <= len(core_ids) and has_spare_cpu) else None
