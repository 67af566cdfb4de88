# One sequencer for every change to a table

## Problem

`TableStore.loadTable()` started compaction, expiry, deletion and a second committer for dead letters, on threads that the
simulation could not run. Outside tests lost files there in two ways, and all 195 tests of `table` passed with six of its
guards disabled. That code also could not see the jobs' replicated state, so it could not know that a restored catalog
lacked saved epochs.

## Design

Planners derive a `CommitIntent` from a view, a `TableSequencer` sends one pinned request, and the planners learn the result
from later views. A second sequencer serves the dead-letter table. `MaintenanceStore.deleteFiles` is the only operation
that deletes, and `DeletionRule`, `Sweep` and `LedgerTrimmer` decide on each file. A new kind of change needs a record in
`CommitIntent`, a planner that emits it, and a branch in `IcebergTableStore`; the schema update was added in that way.

The head's manifests are not part of a view. With them a load would need object storage, and a storage outage would keep
commits from being recorded. So a rewrite's validity on a base is a pure function that the store calls while it builds the request.

It was meant to make the code smaller, and did not. `table` and `coordinator.table` together, before and after the commit
"Decide every change to a table in one sequencer", which also holds the fixes below:

| | Before | After |
|---|---|---|
| Lines | 10,622 | 12,533 |
| Without imports, comments and blank lines | 7,140 | 8,318 |
| Lines of `table` alone | 9,205 | 8,532 |

Files that exist only for the fixes, the parallel sweep and status hold about 800 of the added lines. The rest is the
boundary: a table model without Iceberg's types, its conversion, and asynchronous steps in place of blocking loops.

Freshness did not change. `steady` for 60 s, both commits at once on a busy 32-core machine, p50 / p99 in ms, with no violation:

| Seed | Before | After |
|---|---|---|
| 71 | 1,052 / 1,843 | 1,050 / 1,725 |
| 72 | 1,094 / 1,905 | 1,075 / 2,075 |
| 73 | 1,038 / 1,803 | 1,045 / 1,782 |

## Whose file is it?

A staged file's location held a job's UUID, which a table shares with its dead-letter table and with its copies.

| Option | Result |
|---|---|
| Refuse tables that share a directory | A copy is invisible to us. |
| Also read the dead-letter table's references | The same. |
| Put the table's UUID into the file name | Old writers and coordinators would build or refuse other names during an upgrade. |
| **Put it into the layout's `data_location`** | Every released process obeys the layout, at the price of `epochsink/` twice in a path. |

Never deleting files of the old layout would leak a day's garbage at each upgrade. A ledger entry records the table of each
manifest, so an old manifest is proven by the ledger, and its files by the manifest, for three requests an epoch.

## Restores

A marker from before a restore takes the restored table's files for garbage. Blocking deletion while a job's saved epoch
is missing is not enough, because the coordinators' state may be restored too. So a marker counts only if the current version can
descend from it, and a file must be settled by both. The first test of this passed on the old code: the restored version
was still in the marker's metadata log. It fails there with `write.metadata.previous-versions-max=1`.

Six of 40,000 simulated seeds then deleted a file too early, for three reasons:

| Cause | Fix |
|---|---|
| After a stale load or a restore, a younger marker does not descend from an older one. The older one's sweep deleted its manifest lists, so its own sweep took its files for unreferenced before their grace period had passed. | A sweep keeps what every younger marker references, for about three times the reads. |
| A marker of an old view was stored after sweeps by later versions. | A marker that is behind its predecessor is deleted without a sweep. |
| A tag's restoration lapsed by the clock while its request was in flight. | It lapses by the time of the head, so only once `main` has moved. |

## Learning what a catalog supports

Status codes were the first design. Catalogs refuse with 409 and 500, which also mean a lost race and a passing error, so each
new catalog needed a new exception. Now a retry omits every optional feature, and a refusal is counted only if that retry is applied on
the same base. An outage fails the plain request too, and counts nothing. Deletion at first stopped only after three
loads had hidden history; the simulation showed that each new term deleted files before that, so it now needs a view that shows history.

## Dead letters of a deleted job

| Option | Result |
|---|---|
| `job delete` waits until they are published | An outage of the dead-letter table blocks the command. |
| The last committer keeps running | A crash loses the duty. |
| **An entry in the replicated state** | Any node finishes it. It fences `main` first, since the job's last request may be in flight. |

## The rate of orphan removal

`OrphanRemovalBenchmark`, 60 jobs, on table-sim with 30 / 200 ms for LIST and DELETE and 0.3 ms for each key. One run
each, on 32 cores that other work kept busy. The time includes the start of the pass. In a steady state a sweep lists
about four retained files for each orphan, because four passes fit into a grace period.

| Orphans | Retained | Requests in flight | Time | Orphans per second |
|---|---|---|---|---|
| 30,000 | 120,000 | 1, the earlier code | 77 s | 390 |
| 30,000 | 120,000 | 32 | 25 s | 1,200 |
| 400,000 | 1,600,000 | 32 | 52 s | 7,700 |
| 400,000 | 1,600,000 | **64** | 34 s | 11,900 |
| 1,200,000 | 0 | 32 | 40 s | 30,000 |

A listing is split by directory only when it fills a page, so a small table pays for no extra request. The jobs' directories
are found one after another, a page each, which puts a floor of about 21 s under these runs and is negligible in a pass of hours.
