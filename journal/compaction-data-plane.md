# Merging files, and spreading the work

## Problem

One job adds 400 small files a second and the fleet 24,000, so the cost of compaction is a cost per file.

## Where the rows come from

Compacting from writers' local logs would save one GET per file. It was rejected without being built: logs are truncated
as soon as an epoch is saved, a writer's disk may be lost, slices move between writers, and one writer's log yields only
1/400 of a partition's rows, so the first level would still produce small files. Reading files back needs no state, and
merges exactly what was committed.

## How files are merged

Our pages are plain-encoded, so a column of the output is the concatenation of the inputs' values. `ParquetMerger`
decompresses pages into the encoder's column buffers, and never assembles a row. Copying small row groups unchanged would
be cheaper, but would leave readers with thousands of row groups of 83 rows.

`StagingBenchmark merge`, 4,000 files of 6.8 KB from the simulator into one of 16.9 MB, on a loaded machine:

| JIT | CPU per file with its GET, first merge | After five merges | Elapsed |
|---|---|---|---|
| C1 | 0.57 ms | 0.45 ms | 0.9 s |
| C2 (the `compactor` command) | 1.6 ms | 0.30 ms | 0.65 s |

Under `bench steady`, a warm compactor used 0.2 cores, or 0.5 ms per file including manifests and the second level. That
extrapolates to 12 cores for the fleet. In its first 40 s it used 31 s of CPU, presumably mostly for compilation.

Large row groups are decoded too, though they could be copied: footers lack the NaN counts that manifests need, and
decoding verifies the checksums. Five files of 102 MB became one of 508 MB in 15 s within a heap of 192 MB; 128 MB was
too little. One job writes 1.7 MB a second, so a higher level costs about 0.05 cores per job.

A first version closed a row group only after it had passed its limit. An input row group is appended whole, so row
groups, and the memory of a merge, could grow with each level. A row group now ends before an input that would overfill it.

Inputs with different schemas go to different outputs. Converting levels and values between schemas would have been the
most delicate code of the merger, to save one file per schema change.

## How tasks reach workers

Workers poll with a unary call that carries their whole state, instead of holding a stream. The poll is the heartbeat,
each call is authorized anew, and lost or repeated messages need no special case. It adds up to 0.5 s before a task
starts, against a planning interval of 10 s. Workers poll every node, so a committer that moves has them at once.

Under `bench steady-s3`, one of two compactors was paused for 20 s and later killed, each time with a task assigned. Both
tasks were planned again after the 10 s timeout; the run had no violation and ended with 408 live files.
