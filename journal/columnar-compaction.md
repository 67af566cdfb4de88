# Final files, column by column

## Problem

A record of 500 bytes cost about 22 µs of CPU to compact, and was uploaded three times. Most of the time went to row objects, boxing, the
Avro spill and parquet-java's record writer.

## Design

A page is decoded into levels and plain-encoded bytes, and no value becomes an object, except those of the sort key. One
structure serves every type and any nesting. Schema evolution maps definition levels, and a missing field takes its nulls from a sibling.
The sort orders normalized keys and then permutes each column. parquet-java still reads footers and page headers, and writes headers,
indexes, Bloom filters and the footer.

| Option | Result |
|---|---|
| Hold a whole file's rows, as the prototype did | Not built. It takes 1 GB for each task, and ten times that for rows that compress well. |
| parquet-java's column writers, value by value | Not built. Each string would be an object, hashed and compared through virtual calls. |
| Sorted runs of 32 MiB in columnar blocks, and a merge | Chosen. The blocks are compressed only beyond twice the size of the inputs. |

## Steps

`CompactionBenchmark`, sorted, third repeat, on local files and a machine with a load average of 50 to 70. `generator` has 10 columns and
227 stored bytes for each row, `parcels` 20 that compress well, and `wide` 100 of those.

| CPU per row of the final encoding, µs | `generator` | `parcels` | `wide` |
|---|---|---|---|
| Row by row | 13.7 | 13.7 | 57.6 |
| Column by column, gathering each block of 512 KiB from the whole buffer | 5.0 | 7.2 | 26.0 |
| Also permuting small columns as a whole, and merging 8,192 rows at a time | 5.1 | 5.9 | 18.3 |
| Final size, MB: row by row, column by column | 458.2, 456.9 | 87.1, 84.2 | 89.5, 80.8 |

In the second row, cache misses of the gather were 40% of the profile of `wide`. The two changes of the third were not measured separately.

| Also tried, on a virtual machine whose runs differed by 25% | Result |
|---|---|
| Each entry's hash in the dictionary's table | 6.0 against 6.2 µs, within the noise. Kept, because growth then reads no value. |
| Transparent huge pages; an initial heap of 1 GB | No gain that exceeded the noise. |
| zstd level 1 where it is no larger | On `generator`, 0.2% smaller than level 3. A gain in CPU time was not established. |

On that machine, 7 to 16% of a compactor's CPU time was the kernel's allocation of pages, probably for the spill files. Reusing the files would avoid it, but they
would then live long enough to be written to the disk. A coordinator's JVM, with only C1, takes 6.4 µs sorted and 4.0 unsorted.

## What the differential test found

- `ParquetUtil.footerMetrics` looks up metrics modes by the escaped names in the file, so a column `event time` lost its mode.
- A merge that selected rows by run and not by block, in the third step.

## Skipping the merge

A merge costs 2 to 2.4 µs for each row without its transfers, and one upload. Copying row groups would save the first and not the second.
Staged files of 256 KiB make a final file of 2,000 inputs, which one task reads with 64 requests in flight. The price is more live files
until their final encoding. The rule is by the mean size in a partition: a merge of only the small files would reorder the rows of a key.

With a fifth of the fleet, a staged file then stayed live for 45 s, which would be 45,000 files in the whole fleet. A task for 457 MB takes 6.5 s on local
files and 13.6 s on the simulated store, where its parts, uploaded one at a time, should account for 6 s.

| Option | Result |
|---|---|
| Parallel parts, and several cores for one task | Not built. Staying under 20,000 files needs a task of less than 10 s on busy compactors. |
| Always merge below several MB | A single job would pay for a limit that it never reaches. |
| Merge a share that follows the number of waiting files | Chosen. `RewriteThroughputTest` stays under 20,000, in simulated time. The fleet pays for most merges again, so it misses the CPU target. |

## Lookups

A lookup in 140 files read 3.5 times the bytes of Spark's sorted table in Trino, and requested 9.4 times in Spark. A Bloom filter on the key hardly helped:
256 and 2,117 MB for 124 files. That was not traced. Disjoint key ranges need a sort of the whole partition after it has closed. By calculation that is
at least one more upload and 5 µs for each row, and twice that for the fleet's 1.7 TB an hour, which no single task can sort. It was not built.

The same sort makes Spark's table 0.7 to 0.9% smaller. With 140 files the whole difference was in the key column, 62 against 18 MB, because a file of ours has most keys only once.

## Purges

A purge encodes only the row groups that have a deleted row. It still downloads and uploads the others, because it verifies their
checksums, and because a footer has no NaN counts, so it decodes their floating-point columns. Leaving the delete file in place would cost
nothing, but erased rows must go in a stated time. Page indexes and Bloom filters have no checksum, and are copied as they are read.

Purging 127 adjacent rows of 2 million took 0.5 µs for each row of the file, and 3.2 µs if every row group had one of them.
