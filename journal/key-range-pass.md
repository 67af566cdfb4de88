# The key-range pass

## Problem

Each final file is sorted by itself, so a lookup reads a row group of every file. An hour of the fleet has 3,400.

## Design

The committer reads no manifest, and so knows no partition. Once in each activity period, a task reads the manifests of the final files that have not had the pass, and puts each group of old files
into a pending manifest. Another task sorts that group. A manifest's level records which files are finished, so a new committer needs no state.

| Option | Result |
|---|---|
| One task for each key range, over all files | Not built. Several tasks would have to be committed together, and each result is now checked against the row count of its own inputs. |
| A streaming merge of the sorted files | Not built. It holds a row group and a page of each column for every input, or else needs a GET for each page. |
| The existing sort, on a bounded group | Chosen. It handles deletes, older schemas and a changed sort order. It needs temporary space. |

## The default

`KeyRangeBenchmark generator 14520000 2200 file:DIRECTORY 33554432 128`, one run on 4 cores:

| | CPU per row, µs | Files, MB | Row groups whose bounds include one key, MB |
|---|---|---|---|
| Final encoding | 4.29 | 99; 3,330 | 1,673 |
| The pass | 4.03 | 99; 3,321 | 16.8 |

The pass doubles the CPU time of compaction and adds an upload, which only lookups repay. Queries of a time range within the partition lose their narrow bounds. So it is off by default.
No engine was run on its output. Trino had read 82 to 93 MB for a key of Spark's sorted rewrite of as many rows. Groups of files of the default size were not measured.
