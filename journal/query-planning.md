# Queries of a table under ingestion

## Problem

One job of 400 writers adds 1.44 million files an hour. The targets are fewer than 30,000 live files, and a plan for a past
ten minutes within 2 s while ingestion goes on.

## Run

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
