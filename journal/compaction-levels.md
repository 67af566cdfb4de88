# Three writes per row, and what happens to deletes

## Problem

Ten manifests of a level made one of the next, so a job of 1.1 MB/s stored each row four times. A late event stayed in a
file of its own until its manifest met the rest of its partition, which could be never. A file with a position delete was
never compacted. With storage latency the fleet's compactors read 9,000 of 24,000 files a second on idle cores.

All figures below are single runs on a 32-core machine with a load average of 30 to 110, on the store of
`scenarios/defaults.yaml`.

## Stages instead of levels

The planner still reads only the manifest list. A task now sorts its outputs into manifests by what remains to be done, and
the manifest's name says which (`CompactionStage`).

| Option | Outcome |
|---|---|
| Final encoding straight from staged files | Not built. A file of 512 MB takes 1 to 3 minutes, during which the staged files would stay live. |
| A fan-in of ten above the final encoding | Not built. With many partitions a task grows tenfold per level, past any timeout. |
| **Merge, encode, and one pool of all small final files** | Chosen. `FileGrouper` limits rewriting by growth, and work above one target size is split into pending manifests. |

60 jobs at 500,000 events/s, 65 million rows, sorted: 6.85 GB were uploaded for 2.21 GB of final files, which is 3.1 per
byte with all metadata. The four full files had 481 to 501 MiB. The generator's rows gain nothing from dictionaries. For rows
whose plain encoding is 2.2 times their final size, the same three writes come to 5.4 per byte; dictionaries in staged or merged
files would be the next step.

## The first stage

A task read its manifests one after another, its files 32 at a time, and its partitions in turn. Now 64 manifests, 384 files
and 8 small partitions are in flight, each within a byte limit. The three changes were not measured separately.

Version 0.1 wrote a backlog of 239,600 files of 7 KB. One cold compactor with `--threads 4` worked it off in 57 s while a job
ingested: 4,200 files a second on 3.4 cores, with compilation and the first final encoding. It is now bound by CPU. By
extrapolation, twice 24,000 files a second takes six compactors of 8 threads; that rate was not run. The trace showed each
thread idle for half a second between tasks, so a worker now polls again 50 ms after an outcome.

A backlog also lengthens the manifest list that every commit compresses. `ManifestLists` now reuses the Avro blocks of unchanged
chunks. That gain is not measured, and the upload still grows with the list.

## When merges are committed

Planning a query of recent data reads every epoch's manifest. `shared-table` with 2 writers per job, 80 s, side by side:

| Rewrites are committed | Live files, mean / max | `replace` among retained snapshots | Freshness p50 / p99 |
|---|---|---|---|
| At most every 3.3 s | 225 / 368 | 14 of 115 | 1.04 / 1.82 s |
| **Also at once when they remove 100 manifests** | 129 / 212 | 36 of 137 | 1.05 / 1.76 s |
| Never: maintenance off | | | 1.04 / 1.81 s |

The second run's content check is void: the checker of that commit took the guard tag's snapshot for part of `main`.

## Deletes

Each rewrite resolves all deletes of an input to a bitmap of positions, so the purged count is exact and the committer checks
it. An output has the highest data sequence number of its inputs.

Iceberg drops a delete file only when every data file is newer, which in an append-only table never happens. Raising the
sequence number of untouched files would falsify history. Instead the planner remembers, for pairs of immutable manifests, that
one deletes no row of the other, and a drop is valid only on a base whose older manifests are all known in that way. That check
and its mirror image guard against rollbacks: one can restore a file that needs a dropped delete, or undo a delete that a
pending rewrite has applied. The knowledge is not durable, so a new committer examines the manifests again.

## PyIceberg

PyIceberg 0.11 stores an inherited snapshot id in the entry's status. A task cannot know the id of the snapshot that will commit
it. Assigning ids in advance would cost one snapshot per task, and listing outputs as existing would hide them from other
clients' cleanup. So a second task copies the manifest after its commit, with explicit ids. It costs one GET and one PUT.

## A delete file is checked before it is dropped

The planner dropped a delete file once it knew of a purge for every older manifest. It read a manifest's stage from its path, so
after a change of `write.metadata.path` a pending manifest counted as purged, and its deleted rows returned.

| Option | Result |
|---|---|
| Parse names without the directories | Done, but any other error of the bookkeeping would have the same effect. |
| One task applies the delete file to every older file | Independent of the planner. Its duration grew with the table, so it could outlast its lease at every attempt. |
| The same, continued by a cursor after at most 500 million rows | Chosen. It doubles the scans of key columns for an equality delete. |

Iceberg 1.12's `InternalReader` and `InternalWriter` put a length before a `fixed` value, which Avro does not. Delete files are now
read with its generic reader. No manifest with such a partition value suits both that library and other readers, so we refuse the partition.
