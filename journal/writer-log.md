# The writer's log

## Problem

A rewind must keep exactly the records that continue each assigned slice from its resume offset. Slices are lost and
regained, offsets have holes, and the disk may be old, torn, foreign or full. The log must be cheap both for 400 writers
at 83 records/s and for one at 500,000.

## Design

Only the chosen design was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Epoch markers in the log, and a rewind to a marker | Rejected. After a round the same epoch number has other ranges, and another writer may have advanced a slice meanwhile. |
| Rewrite the log at each round | Rejected. It copies the whole backlog while the job is stalled, and needs space when the log is full. |
| A file per slice | Rejected. A writer with 2,000 slices would make 2,000 small writes per epoch. |
| Entries that each state their own offset range, filtered when read | Chosen. One rule, in `SliceOffsets`, covers holes, gaps, duplicates and damage, and nothing is rewritten. |

- Each segment keeps its contiguous runs in memory, so a rewind reads nothing from disk.
- The job UUID does not identify a log. A slice that was added but never committed can get another index after
  coordinator state is lost, so segments also hold a digest of the slice list.
- The first version cut epochs only between frames, and limited a frame to 512 records so that one frame always fitted
  a report. That does not cover the limit on the size of a report's statistics, so a cut can now end at any record.
- A frame that the disk refuses stays in memory. With backpressure alone, a writer whose disk another program has
  filled would report empty epochs for ever, and its slices would stall unnoticed.

## Saved records slowed every round

Segments were sealed at 4 MiB, which takes six minutes at 83 records/s, and only sealed segments are deleted. Short
benchmarks did not show this; it was found by reading the code. Measured with 50 logs after 300 to 650 epochs of 83
records, on one thread under C1, three runs each:

| | Size of all logs | CPU for a rewind and the first epoch | The same after a restart |
|---|---|---|---|
| Seal at 4 MiB | 104 MB | 232-264 ms | 332-385 ms |
| Also seal at a cut from 128 KiB (chosen) | 3.7 MB | 30-32 ms | 37-48 ms |

That cost follows the number of records. With records of 500 bytes, a log created and deleted a file every third epoch, for 5% of the process's CPU time. So
a segment with fewer than 1,024 entries is now sealed at a cut only from 1 MiB.

## Throughput

`ThroughputBenchmark` counts saved records per second of process CPU time, from the API through the log to Parquet files
in a directory. It excludes gRPC and the S3 client.

```sh
./mvnw -q package -DskipTests
taskset -c 0 java -XX:+UseSerialGC -Xms24m -Xmx2g -cp 'writer/target/test-classes:dist/target/epochsink/lib/*' \
  io.epochsink.writer.ThroughputBenchmark "$(mktemp -d)" row 10 5 0
```

AMD EPYC, Java 17, two runs each, at a load average of about 35 on 32 cores. Runs differ by up to 55%.

| Records | Default JIT | C1 only |
|---|---|---|
| Typed, 10 columns, 124 bytes | 491,000 and 553,000 | 287,000 and 359,000 |
| The same over 2,000 slices | 419,000 and 459,000 | |
| The same, with 80% in one slice | 397,000 and 524,000 | |
| Typed, 100 columns, 1,229 bytes | 43,000 and 51,000 | |
| JSON, 10 columns, 263 bytes | 358,000 and 373,000 | 173,000 and 187,000 |
| JSON, 100 columns, 2,713 bytes | 29,000 and 31,000 | |
| Typed, 10 columns, without Parquet encoding | 1,090,000 and 1,701,000 | |

Those runs had a warm-up of 6 s, after which C2 was still compiling on the same core. It is now 20 s, and
docs/performance.md has the figures of an otherwise idle core.

In a profile of the first row, the largest items were zstd, and encoding and decoding values. The log's writes, reads and
deletes had about two thirds of zstd's samples. A cut of a backlog reads the epoch once to count it, and the stager reads it again.
A cut that takes every record, after another that did, uses the appenders' counts instead.

One physical log for all writers of a process was not built. Writing and deleting all logs now takes under 5% of the CPU time of a process with 25 writers.

## Do the tests detect faults?

Each of these was removed in turn, and each removal failed one to three tests: the gap check, the frame checksum, the
check that a kept appender continues the replay, the identity check, the reserved share, the Join sequence check, the
stale coordinator check, the round check on Progress, and the allowance for the writer's own pause.
