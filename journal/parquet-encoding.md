# Encoding small Parquet files

## Problem

One job writes 400 files a second, of about 83 rows and 7 KB each, on the commit's critical path. Iceberg's
`Parquet.writeData` takes 6-9.5 ms per file, which alone is twice the whole CPU target. Writer JVMs also stay cold: a
process with one writer runs the per-file code once a second.

## Options

| Option | Result |
|---|---|
| Iceberg's writer | 6-9.5 ms per file, and Hadoop's jars |
| parquet-java's low-level writer with Iceberg's value writers | 0.14-0.20 ms warm without decoding records, but 10-54 ms per file in a cold JVM's first minute, with the PUT |
| Own column buffers, with parquet-format's Thrift classes for headers and footers (**chosen**) | 0.17 ms warm including the decoding of typed rows; 11 ms per file at one file a second, with the PUT and all JVM threads |

The first two rows come from the prototypes that preceded the design, and were not measured again. Warm, the last two
are alike. The own encoder was chosen for its short cold path, and because its page buffers are also what compaction
needs (compaction-data-plane.md). The risk of writing a file format is covered by `RoundTripTest`: random nested schemas
are read back by Iceberg's reader, and their statistics must equal those of Iceberg's writer.

Records are decoded straight into column buffers (writer-memory.md).

## parquet-java again, with one file per process

Files now have thousands of rows, so the library was measured again: `StagingBenchmark library` and `encode ROW`, ten
columns, zstd level 1, C2 with reduced inlining, all at the same time on a loaded machine. The library gets ready-made
objects, while our figure includes decoding typed rows. CPU microseconds per row, and file size:

| Rows per file | Ours | Iceberg's writer, plain | With dictionaries |
|---|---|---|---|
| 4,150 | 1.25, 214 KB | 3.40, 216 KB | 5.60, 209 KB |
| 50,000 | 1.09, 2,542 KB | 1.57, 2,563 KB | 3.82, 2,477 KB |

Ours stays. The target for the whole path from Kafka is 2.86 us per event and is missed even so.

## Measurements

`StagingBenchmark` (writer tests), ten columns, JSON records of about 280 bytes, JDK 17. The machine had 32 virtual cores
and a load average of 30 to 50, so only figures from the same line are comparable. C1 is the `writer` command's default.

```sh
java -XX:+UseSerialGC [-XX:TieredStopAtLevel=1] -cp CLASSES io.epochsink.writer.staging.StagingBenchmark encode ROW 20000
```

Each change by itself, in thousands of rows per second of one core, on files of 20,000 rows:

| Change | Input | C1 before | C1 after | C2 before | C2 after |
|---|---|---|---|---|---|
| zstd level 1 instead of 3; the file is 0.3% smaller | typed | 396 | 519 | 629 | 781 |
| `hour` and `day` by division instead of Iceberg's `java.time` code (median of 3) | typed | 469 | 565 | 756 | 858 |
| Match the next JSON name against the next column's bytes (median of 3) | JSON | 200 | 227 | 405 | 466 |

The first, single comparison of the `hour` change showed no gain under C1; three interleaved pairs did.

| File of 83 rows | C1 | C2 |
|---|---|---|
| Typed rows, no compression | 165 us | 48 us |
| Typed rows, zstd level 1 | 273 us | 173 us |
| JSON, zstd level 1, before the name matching | 519 us | not measured |

**Floor.** zstd builds its entropy tables once per page, so ten small pages cost 110-125 us whatever the Java code does.
That is the floor for a compressed file, and C2 is within 1.5 times of it. A table with
`write.parquet.compression-codec=uncompressed` avoids it, at 12.5 KB per file instead of 6.8 KB. On large files zstd
takes 0.4-0.7 us of each row. Small pages have since moved to a level without Huffman tables (epoch-close.md).

From a cold start under C1, with uploads to the simulator (`StagingBenchmark paced`, JSON, 40 s):

| Writers in the process | CPU per file, all threads | Encoder threads | Upload threads | Close to stored, p50 |
|---|---|---|---|---|
| 50 | 1.35 ms | 0.79 ms | 0.32 ms | 20 ms |
| 1 | 11 ms, much of it JIT compilation | 2.5 ms | 1.9 ms | 7 ms |

## Not done

- **Dictionaries.** pyarrow rewrote a compacted file of 332,000 such rows with dictionaries and zstd level 3 in 16.76 MB
  against our 16.94 MB. Low-cardinality columns shrink to a quarter or a half, so a table that consists of them would gain
  more, and readers could skip row groups by dictionary.

writer-throughput.md has the JSON parser, and decoding before an epoch closes.
