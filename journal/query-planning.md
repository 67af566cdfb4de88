# Queries of a table under ingestion

## Problem

One job of 400 writers adds 1.44 million files an hour. The targets are fewer than 30,000 live files, and a plan for a past
ten minutes within 2 s while ingestion goes on.

## After an hour

`soak` ran for 63 minutes at commit 4ee854c on an 8-core machine. The queries ran on the same machine in minute 61, with
119.2 million rows in 4,015 live files and 19 manifests. Each plan includes loading the table, and was made three times.

| The ten minutes end | Files | PyIceberg (s) | Spark (s) | Rows |
|---|---|---|---|---|
| 45 minutes earlier | 3 | 0.29, 0.36, 0.34 | 1.21, 0.13, 0.09 | 19,799,970 |
| 25 minutes earlier | 3 | 0.39, 0.07, 0.07 | 0.08, 0.07, 0.08 | 19,799,997 |
| 10 minutes earlier | 3 | 0.10, 0.10, 0.07 | 0.08, 0.05, 0.05 | 19,800,025 |
| 1 minute earlier | 7 | 0.14, 0.10, 0.10 | 0.05, 0.05, 0.04 | 19,800,022 |

Both readers returned the same counts and sums, and each slice's offsets were contiguous. The 1.21 s was the first Iceberg
query of a new Spark JVM. The same first query took 2.99 s in minute 21, when the machine was busier and the table smaller.

## An earlier run, on a busy machine

`cluster up` ran a generator job of 400 writers, 33,000 events/s and 2,000 slices, in 8 processes with 3 coordinators and
the default maintenance, at commit dc35a2b. The table was unpartitioned, and the simulator added no latency to reads. The
32-core machine had a load average of 30 to 358 for most of the run, and of 2 to 6 during the queries.

The queries ran after 48 minutes, short of the hour: 2,836 epochs, 94.7 million rows, and about 1.13 million staged files.

| Live files | |
|---|---|
| After 12 minutes | 3,207 |
| From minute 28 to 48, sampled every 5 s | 409 to 4,813, with no upward trend |
| At the queries | 4,017, in 23 manifests |

Each plan includes loading the table, and was made three times. PyIceberg ran first.

| The ten minutes end | Files | PyIceberg (s) | Spark (s) | Rows |
|---|---|---|---|---|
| 30 minutes earlier | 3 | 1.17, 0.33, 0.25 | 3.94, 0.46, 0.34 | 19,799,962 |
| 15 minutes earlier | 3 | 0.38, 0.35, 0.43 | 0.40, 0.34, 0.24 | 19,799,992 |
| 80 s earlier | 7 | 0.65, 0.61, 0.76 | 0.19, 0.23, 0.20 | 19,800,020 |
| 20 s earlier | 9 | 0.97, 0.84, 0.97 | 0.20, 0.15, 0.15 | 19,800,030 |

The 3.94 s misses the target. It was the first Iceberg query of a new Spark JVM, which also creates the catalog and S3
clients; the first query of a 12-minute-old table took 3.1 s.

Both readers returned the same row counts and sums of `amount_cents`. The counts are within 38 of the rate's 19,800,000,
as each slice has its own schedule. In each window, each slice's row count and sum of offsets were those of a contiguous
range. `audit` passed in 7 s while the job ran.

The peak RSS was 150 to 159 MiB for a process of 50 writers, and 1,423 and 1,759 MiB for the
two coordinators that had owned the job.
