# A deleted job's log kept the process's memory on a full disk

**Found by** a model's review of the [logs' memory](memory-first-log.md), and kept as an expected failure. The log of a job that was deleted with a backlog could neither be saved nor be written, so other jobs had only their minimum share.

**Fix.** A log without slices drops the segments that are in memory, if its spill has failed or hung since the previous check and half of the memory is used. The source replays them if the writer gets those slices again.

**Test.** `LogSpillerTest.logOfADeletedJobOnAFullDiskLeavesMemoryForAnotherLog` was the expected failure, and now covers a hung disk too.

**What remains.** A stalled job that still has its slices can [fill the memory with large records](bug-full-disk-stopped-healthy-logs.md). Dropping that log would end its round, and the job would fill the memory again.
