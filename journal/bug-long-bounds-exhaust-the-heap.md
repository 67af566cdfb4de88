# Large values in different columns exhausted the committer's heap

**Found by** a tester (a model), on real processes with default heaps and no fault. A table of 1,000 string columns got 500 records, each with 4 MB in another column. The first merge ended the coordinator, and so did every later one.

**Cause.** Each column kept its whole minimum and maximum until its file ended, which no memory estimate counted. parquet-java did the same for each row group of a final file.

**Fix.** A writer or merge keeps 1,028 bytes of a bound, which give the same stored bounds. A final file truncates a longer bound to 256 characters, and rounds a maximum up.
In the metrics mode `full` a final file still keeps whole values, as that mode asks.

**A relative,** found by reading. In the mode `full`, staged and merged files truncated bounds at 256 characters. Older releases of Iceberg's Spark runtime answer `MAX` of a string from the bounds in that mode, so they could return a value that no row has.
Such files now omit longer bounds. This was checked against Iceberg's source, and not run with Spark.

**Second cause.** The merges then passed, and the final rewrite still ended the process. The pages of all columns ended when the *open* pages took 24 MiB.
A page with a large value is full and ends at once, so it never counted. Its column kept the 4 MB buffer, and the page also held all nulls before the value, so a reader of the first row needed all 2 GB.
The limit now applies to the sum of each column's largest page since the last common end. That bounds the buffers and the readers alike. A table of fewer than about 24 columns with small values never reaches it, as before.
Trimming the buffers alone was considered, and would have left files that no rewrite can read. The decoder was a wrong suspect: merged files have common page ends every 16 MiB.

**Another relative,** found by reading. A merge of merged files concatenated pages across those common ends, with the same two effects. In a row group above 48 MiB, which no staged file has, only pages within a column's share of 16 MiB are concatenated.

**Open.** The whole bounds of the mode `full`, and the pages of final files that 0.5.0 wrote, are in no memory estimate. The README lists both.

**Tests.** `LongBoundsTest`, `ParquetMergerTest`, and in `ColumnRewriterTest` `longValueIsNotRetainedAsABound` and `largeValuesInDifferentColumnsEndThePagesOfAllColumns`.
The tester's case now ends with one final file, equal values and no exit.

**A bug in the first fix,** which a tester (a model) showed on real processes: the prefix could end inside a character, so the coordinator refused an inline row group, and the job stopped. It now includes the rest of that character.
