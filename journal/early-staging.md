# Staging an epoch before its close

## Problem

After a close, a process scanned its logs, read them again, decoded, compressed and uploaded. With records of about 500 bytes the last
report left 207 ms after the close with 8 processes, and 274 ms on a pool, where one process has a job's 33,000 records. An
[earlier trial](writer-throughput.md#decoding-on-arrival) had rejected work on arrival, but it had tiny records, and neither compressed nor uploaded.

The roofline is the slowest PUT of the last files: 30 ms for one, and 93 ms for eight, or 47 ms [with duplicates](upload-hedging.md#extra-requests).

## Design

| Option | Outcome |
|---|---|
| Decode in `append`, on the source's thread | Rejected. A source would wait for the registry and for staging memory, and 400 logs would contend for one epoch. |
| Cut the logs several times, and join the cuts | Rejected. Each cut writes a frame of every log, which is 6 to 9% of a writer's CPU time, and discarding a cut would have to move the cutters back. |
| A copy of each record in a buffer of the group | Rejected. It needs another memory budget, and something must free it on every path. |
| **Immutable marks of each log's end** | Chosen. A reader gets the records between two marks from the open frame and the page cache. It changes nothing, so there is nothing to undo. |

The one encoder takes an epoch in parts, and an epoch without early parts is its last part alone. Each part visits every log and creates its decoders, so there are at
most three: 60 ms before the expected close, also 200 ms before it from 1 MiB, and also 500 ms from 4 MiB. An epoch under 256 KiB has none.

Early parts ignore the priority of slices. So they never decide what is omitted: any limit discards them, and the close stages from the log.
Only a group without a backlog starts them, and each discard doubles the number of epochs until its next attempt.

A file is stored early once it has 4 MiB, which saves about 50 ms for $0.43 a day. From 512 KiB it is stored only if the budget has extra requests; that mainly keeps the
duplicates of the last file small. The coordinator checks for deleted files by their age since the close, so work is discarded if the close is a second late.
A discarded file has the epoch's name, and orphan removal deletes it. Deleting it at once was rejected: writers need no permission to delete, and a duplicate can arrive later.

## Measurements

`bench steady-large-records --duration 85s --set warmup=25s` on a virtual machine of 8 cores, one run each; medians in ms after the close. Each row adds to
the one above. No run had a violation.

| With `--set cluster.placement=pool` | Last report | Commit call | Freshness p50 | PUT/s | Writer cores |
|---|---|---|---|---|---|
| Before | 274 | 284 | 990 | 12.4 | 0.35 |
| A cut without a scan | 275 | 285 | 987 | 12.4 | 0.35 |
| Early parts, and files from 4 MiB | 111 | 139 | 843 | 13.6 | 0.39 |
| 16 extra requests | 82 | 107 | 826 | 18.3 | 0.37 |

| 8 processes | Last report | Commit call | Freshness p50 | PUT/s | Writer cores; the simulator's |
|---|---|---|---|---|---|
| Before | 207 | 237 | 973 | 17.8 | 0.98; 0.45 |
| A cut without a scan, and hedging up to 4 MiB | 178 | 196 | 899 | 18.6 | 0.79; 0.37 |
| Early parts | 159 | 182 | 896 | 18.9 | 0.81; 0.36 |
| 16 extra requests | 112 | 186 | 889 | 35.0 | 1.19; 0.51 |

The second machine was about a fifth slower in the first and last rows, as the simulator's CPU time shows. So the second row's gain is mostly
noise. In the last row the coordinator's own uploads, which had no extra requests, took until 161 ms.

## What remains

Medians in ms for one process, from temporary timers, on a third and slower machine:

| | The close arrives | The source's last records | Cut, with a write to each log | Submit and encode the last part | Draft and upload | Report |
|---|---|---|---|---|---|---|
| 50 writers | 3 | 1.5 | 6.5 | 9.7 | 44 | 1.5 |
| 400 writers, on a pool | 2 | 9.8 | 12 | 17 | 62 | 6.3 |

The writes to the logs could overlap the upload. That was not built, because the cut would have to fix a frame's end before the frame is written.
Omitting them for an epoch that is saved soon was rejected: a process that is killed must still replay its closed epochs from its log.

## The simulator can set the p99

Most runs had one epoch of 0.5 to 2.3 s, also before this work. The simulator completes a multipart upload by copying it under the one lock that every PUT of
256 KiB needs, so each final file stops the staged files and their duplicates. The store's model has no such wait. The simulator was left as it is, because only this product would gain from the change.

| 100 s on a pool, one run each | Close to call, p50 / maximum ms | Freshness p50 / p99 ms |
|---|---|---|
| With compaction | 128 / 1,975 | 858 / 2,951 |
| Without | 130 / 256 | 858 / 1,494 |

In a lock profile of the first run, PUTs waited 6.0 s in all for `SegmentLog.Appender`. On an idle machine of 32 cores, three runs with 8 processes had no such epoch.
