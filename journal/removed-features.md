# Features that 0.6.0 leaves out

## Problem

Commit 8210e3ee has speed work, bug fixes and several features, all written before 0.5.0 was released. Release 0.6.0 only fixes what is broken, and each feature adds stored
formats and ways to lose a row. But fixes to the slower design would have been lost when the faster one replaced it.

## Decision

The speed work and the fixes stay: the Kafka fetch client, the memory-first log, parallel compaction, change delivery, the throttling schedulers and the policy for slow processes.
So does `SliceWriter.tryAppend(RecordBatch)`, through which the fetch client appends. Each feature is removed by a commit of its own. Revert them newest first; their journal entries remain.

| Commit | Removes | Entries |
|---|---|---|
| 75a69ef1, 8166b626 | Deduplication, filters and computed columns | [Deduplication](deduplication.md), [expressions](expressions.md) |
| b07c1c55 | The history endpoint and the commit log | [Commit log](commit-log.md) |
| 3ad139f5 | `apply`, `defaults`, `job pause --table` | [Applying a directory](applying-a-directory.md) |
| e3122237 | `pool status`, and releases in `cluster status` | |
| 2e409f30 | The key-range pass | [Key-range pass](key-range-pass.md) |
| e5958903 | Format version 3 and default values | [Format version 3](format-version-3.md) |
| 12a994e9 | Glue, S3 Tables, Unity, Hive, and the simulator's profiles | [Hosted catalogs](hosted-catalogs.md) |
| 7f18047d | Vended credentials | [Vended credentials](vended-credentials.md) |

Only the last of these commits was compiled. Starting again from 0.5.0, and copying the speed work, was the alternative; it would have left no commit from which a feature can be restored.

## Bugs of the features, looked for in the rest

| Bug | Elsewhere |
|---|---|
| [A null became a default value](bug-null-becomes-default-value.md) | No: only format version 3 has default values, and such a table is refused. |
| [A retained state followed the table](bug-retained-state-followed-the-table.md), [an unknown successor](bug-commit-log-unknown-successor.md) | No: nothing else stores or serves a state beside the table. |
| [The chart needed new secrets](bug-helm-upgrade-needed-new-secrets.md) | No: the chart's values are those of 0.5.0 again. |
