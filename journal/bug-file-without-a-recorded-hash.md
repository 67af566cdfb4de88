# Two jobs saved a file whose hash was not recorded yet

**Found by** a model tester of [the earlier fix](bug-two-jobs-save-one-file.md). Two jobs saved a fast-growing copy, or a gzip copy that both found at once, and neither stopped.

**Cause.** A slice was appended without the hash of its first lines. Its first report then counted as that of an earlier release's file, which is not compared.

**Fix.** The record that appends a file has its hash, or the mark of a short file. The state machine compares new hashes too, and so decides between simultaneous records.

**Tests.** `RepeatedFileTest.fileThatGrowsBeforeItsFirstReportIsCompared` and `stateMachineComparesHashes` failed before the fix. The tester's three triggers pass, in one run each.
