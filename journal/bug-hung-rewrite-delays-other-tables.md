# Hung storage of one table delayed the compaction of other tables

**Found by** reading, as a relative of [a model tester's find](bug-compaction-of-unusual-inputs.md).

**Cause.** One table's tasks could hold all task threads, read threads, connections and memory of compaction until their calls timed out.

**First fix.** `StallDetector` finds a table whose pending storage calls have had no response for 500 ms. Other tables got one spare set of threads, a quarter more memory, and 32 of the 512
connections. A second hung table took all of these.

**Fix.** No table can take all that is left.

| Resource | Rule |
|---|---|
| Task threads | Each stalled one is replaced, up to 512 of each kind. |
| Read threads | A fair pool with a reserve, which replaces the second pool. |
| Connections | A table's merges, and its other tasks, each have at most as many calls as they leave free of 480: 240, then 120, 60 and so on. |
| Memory | After 5 s, other tables may exceed the budget by a third. Each holds at most as much as is still free of that. |

No task is cancelled. A large read on a slow link looks the same and would never finish, and an interrupt does not end a blocked socket call, so it would not free that call's memory.

**Test.** `MaintenanceLimitsTest` for task threads and memory, and `StallDetectorTest` for connections. No case was run on real processes.

**Cost.** During a stall, compaction can have 80% of the heap. One table's merges have at most 240 calls in flight instead of 352, and its other tasks 240 instead of 128.

**Limit.** A step that needs more than the free and spare memory waits for the timeouts of the hung calls.
