# Two read errors counted as "no successor"

**Found by** a model's review, and reproduced on real processes. A job was submitted again while the last ledger entry of its deleted successor got status 503, and the reads of that job's
records were truncated. It saved 100 rows twice.

**Cause.** `JobRecordStore` wraps the parse error of a record so that the read is retried. `SuccessorCheck` classified the failure by its root cause, took it for a missing entry, and cached that result.

**Fix.** It removes only the wrappers of futures. No other code classifies an `InvalidJobException` by its root cause.

**Test.** `RestoredJobTest.jobWaitsWhileTheRecordOfItsSuccessorIsTruncated` failed before the fix.

**Cost.** None.
