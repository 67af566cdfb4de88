# Combining small outputs across processes

## Problem

With one writer per process, a file per process is still a file per writer: 408 PUTs a second and $190 a day for one job.

## Design

| Option | Outcome |
|---|---|
| Members send their rows to one member, which stages for them | Not built. Writers would need a port, certificates for each other, a choice of receiver, and a new failure mode in each round. It could keep rows within a zone. |
| Raw records in the report | Not built. Decoding, dead letters and event times would move to the coordinator. |
| Small Parquet files in the report | Not built. At 83 rows a file has 135 bytes per row, mostly footer and uncompressed chunks, and each byte may cross a zone. |
| **Decoded columns in the report, as one zstd frame** | Chosen. 38 bytes per row from 24 processes, and 48 from 400. The coordinator only validates, concatenates and compresses. |

The combined file is uploaded in parallel with the manifest and the ledger entry, and PREPARED waits for all three. A malformed block
would shift the values of other writers' rows, so the coordinator checks every level and length.

## Measurements

A file per process (`--max-inline-bytes 0`) against a fixed limit of 512 KiB. An otherwise idle machine of 32 cores, the default
store, runs of 45 to 65 s, one each. The two variants ran at the same time on 8 cores each, but with 400 processes one after the
other on all cores. No run had a violation. The price is requests plus transfer, with two thirds of the inline bytes at $0.02 per GB.

| Placement | Variant | PUT/s | $ per day | Cores | Close to call, p50 (ms) | Freshness p50 / p99 (ms) |
|---|---|---|---|---|---|---|
| `steady`, 8 processes, seed 71 | Files | 12.5 | 6.13 | 0.89 | 172 | 899 / 1,630 |
| | Inline | 8.1 | 4.11 + 0.85 | 0.86 | 192 | 922 / 1,594 |
| The same, seed 72 | Files | 12.3 | 6.06 | 0.90 | 167 | 909 / 1,623 |
| | Inline | 8.0 | 4.10 + 0.86 | 0.88 | 185 | 930 / 1,629 |
| 3 jobs, 100,000 events/s, packed on 24 processes | Files | 34.2 | 16.09 | 1.71 | 275 | 1,075 / 1,986 |
| | Inline | 21.8 | 10.42 + 2.14 | 1.68 | 262 | 1,056 / 1,996 |
| The same, spread | Files | 84.2 | 39.95 | 2.01 | 316 | 1,047 / 2,014 |
| | Inline | 13.3 | 6.49 + 4.41 | 1.83 | 280 | 1,116 / 2,032 |
| `steady`, 400 processes | Files | 407.9 | 190.48 | 12.2 | 454 | 1,266 / 2,152 |
| | Inline | 4.8 | 2.56 + 1.83 | 8.5 | 233 | 994 / 1,719 |

| Stalls with 8 processes, four faults (ms) | Files | Inline |
|---|---|---|
| `writer-crash` | 1,230, 1,404, 1,604, 1,872 | 1,524, 1,849, 2,002, 2,024 |
| `coordinator-crash` | 1,101, 1,277, 1,499, 1,975 | 1,575, 1,989, 2,116, 2,152 |

## Decision

Inline rows are the default: with 24 processes or more per job they cut the price 4 to 40 times, and use fewer cores.

**Wrong guess:** that the limit should lie near the point where transfer costs as much as a PUT. With 8 processes of about 400 KB
each, inline rows saved a fifth of the price, but added 20 ms to every epoch, and the stalls were about 0.5 s longer. The 20 ms fit one
thread encoding what eight did in parallel; the stalls were not traced. So the limit is 32 KiB times the job's process count, up to
512 KiB. `steady` then stages a file per process, and the spread and 400-process rows are unchanged.

## Row groups that are only copied

On the fleet, coordinators decompressed, validated and compressed 50 MB/s under C1, and took 248 ms to store an epoch's rows. The floor is one copy and one checksum
of the compressed bytes, about 0.3 ms for a job's 0.8 MB, and then the slowest of three concurrent PUTs, about 60 ms at the median.

| Option | Outcome |
|---|---|
| Send rows before the close | Not built. It hides the time but not the CPU, and the coordinator would hold speculative rows. |
| Join all writers' pages into one row group | Not built. Without decoding, a malformed page could shift other writers' rows. |
| Whole Parquet files in the report | Not built. It needs a footer parser, and a second way to merge truncated bounds. |
| **A row group for each writer, with its exact statistics** | The file writer's own code builds the footer and the bounds. |

One epoch of 33,000 rows of 10 columns, under C1:

| Processes | Coordinator's CPU, ms: blocks / row groups | Bytes per row sent | Bytes per row stored |
|---|---|---|---|
| 15 | 22.6 / 0.7 | 21 / 19 | 15 / 19 |
| 75 | 20.9 / 2.2 | 25 / 26 | 14 / 27 |
| 400 | 26.6 / 10.2 | 26 / 37 | 18 / 40 |

So a writer sends a row group from 4 KiB per column, which is about 75 processes here. With 6 such jobs on 15 real processes, profiles showed 26.6 and 1.6 ms for each job and
epoch, and 7.0 and 5.8 MB/s.

## Many partitions

A row of 1,000 columns reserves 20 KB, but its file has a footer of 200 KB and 300 KB of statistics, and all files were held until the manifest was encoded. Each is now
uploaded at once, with bounded bytes in flight, and statistics are trimmed. For 813 such files the node's peak RSS fell from 584 to 448 MB.

The limit of 64 partitions left 400 processes with `bucket(1000)` a file for nearly every row. It is now 1,024 if the last epoch's partitions had eight processes on average. Otherwise
more than 512 partitions turn inline rows off, because one node would store what all processes can store in parallel.

## Where a coordinator's CPU time goes

Shares of the three nodes' samples in the first 70 s, on 8 cores:

| Part | `shared-table`, 1.73 cores | `steady`, 0.81 cores |
|---|---|---|
| Ratis, and the probes between nodes | 34% | 45% |
| PUTs | 16% | 2% |
| Maintenance, with its GETs | 15% | 12% |
| The event loop, and the writers' connections | 15% | 17% |
| Inline rows | 4% | 0 |

In `shared-table` a job needs 7.5 ms of CPU time from its last report to its three PUTs, and all 60 need it at once. That adds about 50 ms to the floor of 60, and
only fewer objects per job can remove it.
From the last report to PREPARED, the median job took 120 ms before these changes and 116 after them, in one run each. The slowest job
was prepared 310 and 288 ms after the close.
