# Large values in different columns exhausted the committer's heap

**Found by** a tester (a model), on real processes with default heaps and no fault. A table of 1,000 string columns got 500 records, each with 4 MB in another column. The first merge ended the coordinator, and so did every later one.

**Cause.** Each column kept its whole minimum and maximum until its file ended, which no memory estimate counted. parquet-java did the same for each row group of a final file.

**Fix.** A writer or merge keeps 1,028 bytes of a bound, which give the same stored bounds. A final file truncates a longer bound to 256 characters, and rounds a maximum up.
In the metrics mode `full` a final file still keeps whole values, as that mode asks.

**A relative,** found by reading. In the mode `full`, staged and merged files truncated bounds at 256 characters. Older releases of Iceberg's Spark runtime answer `MAX` of a string from the bounds in that mode, so they could return a value that no row has.
Such files now omit longer bounds. This was checked against Iceberg's source, and not run with Spark.

**Tests.** `LongBoundsTest` and `ColumnRewriterTest.longValueIsNotRetainedAsABound`.
