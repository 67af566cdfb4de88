# Valid Parquet files stopped the job

**Found by** model testers. PyArrow 21 with its defaults continues a list on the next page, from about 5,000 rows of 100 values. A writer that passes an empty batch to
`ParquetWriter` gets an empty row group. Both stopped the job, although Iceberg reads them.

**Cause.** `PageDecoder` returned one page at a time, and its callers need whole rows. parquet-java's `readRowGroup` throws for a row group without rows. Compaction shares both.

**Fix.** For a repeated column, the decoder keeps the last row of each page but the chunk's last, and the next page continues it. To read one page ahead instead would double
the memory of each column. The check and compaction skip empty row groups.

**Tests.** `StagedFormatTest.rowsThatContinueOnLaterPagesAreKept` and `emptyRowGroupsAreSkipped` check and compact such files; both failed before.

**Cost.** One row of each page of a repeated column is copied twice.
