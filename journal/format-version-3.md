# Format version 3

## Problem

One `ALTER TABLE` to version 3 stopped every job of a table for good, because a snapshot of that version must assign row ids.

## Appends

Epoch manifests stay in version 2. Their entries have no `first_row_id` in either version, and a manifest that was prepared before an upgrade must be committable
after it anyway. So writers, the ledger and the replicated log are unchanged. Ids are assigned when a request is built, from the base's `next-row-id`. Iceberg's
catalog code accepts a first id that is too high and then issues overlapping ids, so no range is reserved in advance.

## Compaction

| Option | Result |
|---|---|
| Merge only manifests, and leave the files | Correct, but a table would gain a file each second. |
| A second rewriter on Iceberg's generic reader and writer | A second implementation of sorting, memory limits and deletes. |
| Keep concatenating, with an explicit `first_row_id` | Wrong: the inputs' ids need not be consecutive, and each input has its own sequence number. |
| Present the inherited values as two more columns of the input | Chosen. The decoder, the sorter and the encoder do not know of lineage. |

Only the last was built. Its cost is that the first merge encodes instead of concatenating; that has not been measured. Appending two column chunks to each
concatenated row group would remove it.

## The race with an upgrade

A rewrite that was planned before the upgrade has outputs without ids. It is not enough to compare the inputs' ids with those in the base: both have none until the first
snapshot of version 3, and that snapshot can be the epoch that precedes the rewrite in the same request. So on a table of version 3 a rewrite needs inputs that had ids,
equal to the current ones. The planner also kept each manifest's entry from when it first saw it, and has to replace that when the ids arrive.

## Default values

Typed rows left out every null field, which the decoder would now take for a missing one. So the encoder writes an explicit null for a field that has a default.
A rewrite gives its output every column of the current schema, and so must store `initial-default` where it used to store null.
