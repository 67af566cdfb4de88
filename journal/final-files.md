# Final files, and what queries pay

## Problem

Final files were plain-encoded and unsorted: up to 2.2 times the size of Spark's, and a lookup of one key scanned every row.

## Design

This is the design of 0.2.0, which [a columnar one](columnar-compaction.md) replaced.

Iceberg's own writer produces them, so every `write.parquet.*` property means what it means elsewhere. The price is Hadoop's
configuration classes on the servers' class path. Reading uses parquet-java's file reader directly, to verify page checksums.

A merge of presorted runs would need no disk, but holds a row group of every input and cannot handle a changed order. It was not
built. Rows go through an external sort instead, each as one byte array of a normalized key and its Avro encoding.

All figures are single runs on a 32-core machine with a load average of 25 to 85. CPU per row of 10 columns, for 3.6 million rows:

| JVM | Unsorted | Sorted by `entity_id` |
|---|---|---|
| A compactor's: C2, serial collector | 3.7 µs | 8.4 µs |
| The same with a young generation of 512 MB | 3.6 µs | 8.1 µs |
| G1 with a heap of 192 MB | 5.0 µs | 10.7 µs |
| A coordinator's: C1, G1 | 7.7 µs | |

Two thirds of the unsorted time is inside the writer. Four sorts at once in a coordinator ran on a core for only half of the time,
so a table at this load needs a compactor.

## Queries

`benchmarks/queries` on `fleet-small` with 8 writers per job in 4 processes, which gives the same 60 files a second: 65 million rows,
unpartitioned, sorted by `entity_id`. Flink wrote as many rows of one job with 8 subtasks, unsorted and without compaction.
Cells are seconds and MB read; the median of three runs, and one run for Flink. Every answer matched.

| | epochsink | Spark's sorted rewrite | Flink |
|---|---|---|---|
| Files, MB | 5, 2,211 | 4, 2,222 | 960, 1,948 |
| Billing total, Spark | 5.5, 429 | 2.7, 424 | 19.9, 339 |
| Billing total, Trino | 2.4, 482 | 1.9, 426 | 6.3, 1,706 |
| Last minute, Spark | 5.3, 275 | 5.1, 519 | 12.8, 122 |
| Last minute, Trino | 1.5, 277 | 1.9, 521 | 2.8, 826 |
| One key, Spark | 6.6, 1,478 | 6.0, 432 | not run |
| One key, Trino | 1.4, 86 | 2.0, 88 | not run |

Spark sorts a partition as a whole, so a key is in one row group of 128 MiB. Each of our files covers all keys, so a lookup reads
one row group of each. Row groups of 16 MiB keep that equal up to eight files per partition, and avoid a fourth write of every
row. Beyond that a lookup reads more. The smaller row groups probably also explain the slower billing total, through more requests.

The simulator counts a requested range in full, even if the client stops reading. Spark's figures for one key are probably inflated
by open-ended ranges for dictionaries; that was not confirmed. Trino's older S3 client made such requests for every read.

Planning a query of the last minute during the load, median of five:

| Rewrites are committed | Manifests | Spark | Trino (`EXPLAIN`) |
|---|---|---|---|
| At most every 3.3 s | 453 | 0.91 s | 1.57 s |
| Also at once for a full batch | 255 | 0.61 s | 1.06 s |
