# Bloom filters made compaction exhaust the heap

**Found by** a model tester. With filters on 8 columns, row groups of 1 MiB and 256 MB in a partition, the coordinator exited with `OutOfMemoryError`, and again after its restart.

**Cause.** parquet-java holds the filters of every row group, 1 MiB each by default, until the file ends. A file ended only at its size, which omits them, or at 32,000 column chunks.
The memory estimate predicted 2 GB, but a task that exceeds the whole budget runs all the same.

**Fix.** The limit on a file's row groups also keeps its filters within 128 MiB. `FileGrouper` already counts a file at that limit as final, so such files are not rewritten again.
Ending a file by a separate byte count would have left files that look small and are rewritten forever.

**Test.** `ColumnRewriterTest.fileEndsBeforeItsBloomFiltersExceedTheirMemory` failed before the fix.

**Cost.** The limit assumes `write.parquet.bloom-filter-max-bytes` for each filter. With the defaults, files are smaller than 512 MiB from 9 filtered columns on, or from 5 in a sorted table.

**Still open.** The filters do not count towards the target file size. A file has at least 4 row groups, so over 32 filters of 1 MiB exceed the 128 MiB.
