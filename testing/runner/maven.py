"""The build, and the JUnit classes as tasks."""

import re
import shutil
import subprocess
import zlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from math import ceil
from pathlib import Path
from xml.etree import ElementTree

from runner.task import Kind, Task

# A JVM's start and warm-up cost more than most classes do.
CLASSES_PER_TASK = 10
BACKGROUND_MODULES = {"tools/simulation"}
# A class that reads this system property runs a part of its cases in each of SHARD_COUNT tasks.
SHARD_COUNT_PROPERTY = "epochsink.shard-count"
SHARD_COUNT = 4
TIME_LIMIT_ANNOTATION = '@Tag("time-limit")'
# Their tests script one committer term. A stall of the disk under their simulated store would end it.
IN_MEMORY_MODULES = {"coordinator", "table"}
MEMORY_DIRECTORY = Path("/dev/shm")
MIN_FREE_MEMORY_BYTES = 8 << 30


def has_memory_directory() -> bool:
    return MEMORY_DIRECTORY.is_dir() and shutil.disk_usage(MEMORY_DIRECTORY).free >= MIN_FREE_MEMORY_BYTES


class Maven:
    def __init__(self, profiles: Sequence[str]) -> None:
        self.profiles = profiles
        # The modules are installed below target/, so that one module's tests can run without building the others.
        self.command = (
            "./mvnw",
            "--batch-mode",
            "--no-transfer-progress",
            f"-Dmaven.repo.local={Path('target/repository').resolve()}",
            f"-Dmaven.repo.local.tail={Path.home() / '.m2/repository'}",
            *(f"-P{profile}" for profile in profiles),
        )

    def build_modules(self, options: Sequence[str]) -> bool:
        """Compile sources and tests, with Error Prone and NullAway, and package them. Return whether that succeeded."""
        command = [*self.command, "--quiet", "-T1C", "install", "-DskipTests", "-Dspotless.check.skip", *options]
        return subprocess.run(command, check=False).returncode == 0

    def list_modules(self) -> list[str]:
        project = ElementTree.parse("pom.xml").getroot()
        profiles = [each for each in project.findall(".//{*}profile") if each.findtext("{*}id") in self.profiles]
        return [str(module.text) for each in [project, *profiles] for module in each.findall("{*}modules/{*}module")]

    def list_tasks(self, module: str, pattern: str) -> Iterator[Task]:
        """Yield tasks for the test classes of `module` whose source paths contain the regular expression `pattern`."""
        directory = Path(module, "src/test/java")
        unit_test_files = sorted(directory.rglob("*Test.java"))
        shard_count = ceil(len(unit_test_files) / CLASSES_PER_TASK)
        class_names = defaultdict(list)
        shard_options: dict[str, list[str]] = {}
        for file in [*unit_test_files, *sorted(directory.rglob("*IT.java"))]:
            source = file.read_text(encoding="utf-8")
            if not re.search(pattern, str(file)) or f"abstract class {file.stem} " in source:
                continue
            kind = Kind.BACKGROUND if module in BACKGROUND_MODULES else Kind.NORMAL
            if TIME_LIMIT_ANNOTATION in source:
                kind = Kind.TIME_LIMIT
            if SHARD_COUNT_PROPERTY in source:
                for index in range(SHARD_COUNT):
                    group = f"{file.stem}-{index}"
                    class_names[group, kind].append(str(file.relative_to(directory)))
                    shard_options[group] = [
                        f"-D{SHARD_COUNT_PROPERTY}={SHARD_COUNT}",
                        f"-Depochsink.shard-index={index}",
                    ]
                continue
            is_alone = file.stem.endswith("IT") or kind is Kind.TIME_LIMIT
            group = file.stem if is_alone else f"unit-{zlib.crc32(file.stem.encode()) % shard_count}"
            class_names[group, kind].append(str(file.relative_to(directory)))
        for (group, kind), names in class_names.items():
            goals = [f"-Dtest={','.join(names)}", "surefire:test"]
            if group.endswith("IT"):
                goals = [f"-Dit.test={names[0]}", "failsafe:integration-test", "failsafe:verify"]
            options = [f"-DtempDir=surefire-{group}", f"-Dfailsafe.summaryName=failsafe-summary-{group}"]
            options += shard_options.get(group, [])
            if module in IN_MEMORY_MODULES and has_memory_directory():
                options.append(f"-Dtest.tmpdir={MEMORY_DIRECTORY}")
            yield Task(f"{module} {group}", (*self.command, "--projects", module, *options, *goals), kind)
