# One file per process

## Problem

Each writer stored a file per epoch and partition: 26,000 PUTs a second for the fleet, and 7.5 million live files after
eight minutes. With one writer per process the same load left 6,000.

## Design

Only the chosen design was built.

| Option | Outcome |
|---|---|
| Make a process one writer with many slices | Rejected. `writers`, `min_writers`, standbys, the ledger's owners and the library's per-writer logs would all change meaning. |
| A report per writer, with references to shared files | Rejected. A file could be committed with some of its reports missing, unless the coordinator tracks groups anyway. |
| One report per process, with a part for each writer | Chosen. A released client is a group of one, and the table layer still sees a report per writer. |

A writer offers groups in its Join, and the Align confirms them, so either side can be upgraded first.

## Shortening an epoch

The released writer encoded until it hit its file limit, discarded the result, and cut the log again at a record count. For
a group that would give all files to the first log. Now the stager omits the rest of each *slice* that needs another file,
and continues with the others. The log needed no new format: a replay point already had an offset for each slice.

Simulated backlog of 150 records in each of 40 slices, each record in another of 200 partitions, in 4 processes with a budget of
64 to 80 files each (`FileBudgetTest`). The slices start a few partitions apart. A file per writer would be about 6,100.

| Order and size of the inputs | Files |
|---|---|
| The least-served log first | 3,308 |
| The same, and it stays first until it has overtaken the others | 3,960 |
| **The least-served first, and each log offers 3/4 of what the first one could stage** | 1,521; 1,499 to 1,804 over 11 seeds |

**Wrong guess:** that logs which are behind would catch up and then share files. The first log uses the whole budget, so one
that is a single partition behind gets nothing, and the two alternate for ever. Reading all logs in turn would avoid
that too, but needs a frame buffer for each log at once.

On real processes, 400 writers in 2 processes with one event per writer and hour for 90 days made 9,918 files in four epochs,
against 864,000 for a file per writer (`BackfillIT`). The lower bound for two processes is 4,320.

## Starvation

Ordering the logs only by their staged records let a slice starve. A log that was 1,000 records ahead waited until a log with one
record per file had caught up, and that lead has no limit while the group has a backlog. In both cases of `GroupCutterTest`
a slice was omitted from the last 99 of 100 epochs.

Now a log goes first once 8 consecutive epochs have omitted one of its slices, the longest wait first. The stager always takes the first
record, so in a group of n writers the oldest record of each log is staged within 8 + n epochs of a round. Newer records still wait for
the older ones of their own log. The threshold leaves a backfill's logs time to reach the same partitions: the file counts of
`FileBudgetTest` are unchanged in all 12 runs (1,614 to 1,805). No other threshold was measured.

**Wrong guess:** that this explained the simulation's slices that waited for up to 141 epochs. Those runs are the same with the fix. Their
slices were behind a busy slice's backlog in the same log. [fair-shares.md](fair-shares.md) orders slices instead of logs.

## A broken writer during a catch-up

The coordinator could not tell a writer that works through a backlog from a broken one, and gave both up to 64 s. A late group now
says each second whether it advances: whether the stager reads its records, or, while it is queued, whether other work of its process
does. An upload shows no progress, so it counts as advancing for twice the previous upload's time, or 1 s per 16 MiB. In
simulation, a process that loses its storage after a stall of 60 s is replaced within 5 s.

Inline rows are no evidence that storage works. If only one process has an output that is large enough for a file, and its upload
hangs, it is excluded after 16 s instead of 4 s, as if the others were idle.

## Stale callbacks

Each writer rewound its log on its own and then announced its assignment, so a slow log could announce an old round after another
writer had received the slice. Now the event loop announces all assignments of an Align after all revocations, and drops them
if the round has ended.

## What a writer still costs

`bench steady`, cores of all 8 writer processes by thread, over 15 s. The three variants ran at the same time on a loaded machine.

| Threads | File per process | With inline rows | And the two changes below |
|---|---|---|---|
| Generator | 0.101 | 0.101 | 0.095 |
| Encoder and upload | 0.092 | 0.073 | 0.069 |
| gRPC and session, mostly heartbeats | 0.073 | 0.072 | 0.066 |
| Log | 0.049 | 0.039 | 0.032 |
| Log sync | 0.031 | 0.027 | 0 |

Not syncing a log whose records are being saved removes the last row. Reading an epoch's last frame from memory saves twelve
system calls per writer and epoch, but its 0.007 cores are within the noise that the first two columns show. One log per process
could save at most the remaining 0.03 cores and needs a migration, so it was not built.
