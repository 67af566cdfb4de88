# A final task on four cores

## Problem

A final file of 457 MB took 12 to 13.6 s. The planner merged every staged file once 12,000 of them waited, which is 11 s of the fleet. So the fleet always paid for a merge, and fell further behind.
The task's time was that of 28 serial parts, and then of one thread.

## Choices

| Question | Options | Choice |
|---|---|---|
| Parts | One of 16 MiB at a time, with MD5 (6% of the profile); several, with CRC-32 | 2 + 2 for each thread, of 8 MiB. The algorithm is named at creation, and the completion repeats what the store returned. A store that refuses either header gets MD5. |
| Sorting in parallel | One sort of all rows, which needs a second path for inputs beyond memory; runs from consecutive ranges of the inputs | Runs of 16 MiB. Their order keeps the sort stable, and each range has its own window of GETs. |
| Where runs are | Files; ordinary heap objects, which a collector copies; pooled slabs | Slabs of 256 KiB while the pool has one, else a file, block by block. A sort never waits for the pool, so it needs no estimate and cannot deadlock. |
| Encoding in parallel | By row group, whose compressed size is unknown in advance; by column | By column, beside the merge. The largest column bounds it, hence four threads. |
| A backlog | Merge files; merge only manifests | Only manifests. `RewriteThroughputTest` shows no merge task at the fleet's rate, and under 10,000 files that are not final, in simulated time. |

Smaller changes: a tournament tree with 16 bytes of each key, a radix sort, copies of short values as two words, an ASCII check before that of UTF-8, and packing of levels and dictionary ids by words.
Writers and compactors now share `ColumnEntries` for levels, plain values and statistics. Headers, footers and dictionaries are still separate.

## Results

`CompactionBenchmark`, fifth repeat, three alternating runs on 4 cores each. The changes were not measured separately.

| | CPU per row before, µs | After | Task before, s | After |
|---|---|---|---|---|
| `generator`, simulated store | 5.04, 5.35, 5.25 | 5.05, 4.66, 4.88 | 11.8, 12.3, 12.0 | 3.6, 3.3, 3.5 |
| `generator`, local files | 4.37, 4.17, 4.16 | 3.72, 3.81, 3.86 | 7.8, 7.1, 6.9 | 3.3, 3.4, 3.8 |
| The same, unsorted | 3.09, 2.50, 2.72 | 3.67, 2.70, 2.41 | 4.6, 3.9, 3.9 | 4.5, 2.5, 2.2 |
| `parcels` | 4.82, 5.01, 4.78 | 4.37, 4.37, 3.97 | 9.0, 9.1, 8.5 | 3.4, 3.6, 3.2 |
| `wide` | 18.5, 16.9, 17.0 | 17.4, 14.9, 16.2 | 7.6, 7.0, 7.0 | 3.3, 2.9, 3.8 |

## Wrong guesses

- I expected spills to be a large part of the CPU time. They were 6%. zstd is 30% of what remains, and copies of long values about 15%. A row still allocates 1.7 KB.
- Transparent huge pages gave nothing again: 3.89, 4.23 and 4.09 µs on local files.
- The benchmark runs one task at a time in a warm process, which hid the collector. In `fleet-half` for 60 s, two new compactors with the serial collector finished almost nothing: 16,905 files were live, on 4.3 cores and with 11 GB each.
  Four tasks in a new process, 2 s apart, on an overloaded machine, then showed these pauses, so compactors now use G1.

| Collector | Pauses, s | All four tasks, s |
|---|---|---|
| Serial | 14.5 | 36.8 |
| Parallel | 5.3 | 29.2 |
| G1 | 2.6 | 28.0 |

With 150,000 rows a second and files of 128 MiB, one compactor with G1 kept up: 175 files were live after 80 s, and a byte was uploaded 2.3 times. With a maximum heap of 62 GB,
its peak RSS was 23 GB with G1's defaults, and 11 GB with smaller steps of growth. Each is one run on an overloaded machine. `fleet-half` was not repeated.

Reading the code also found a leak: zstd contexts are native and have no finalizer, and each thread that a pool ended left its own. A `Cleaner` now closes them.
