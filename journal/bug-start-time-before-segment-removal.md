# A start time skipped deleted records whose segments still existed

**Found by** a model tester of [the earlier fix](bug-start-time-skips-records.md). After DeleteRecords, a job started after the gap without a stop.

**Cause.** The search asks for the partition's first record with the timestamp 0. While a segment below the log start offset exists, the broker answers -1,
which counted as a retained record before the start time.

**Fix.** After that -1, the search reads the first record itself. If that is before the start time, it continues at the broker's candidate.

**Test.** `KafkaStartPositionTest.checksDeletedRecordsBeforeTheirSegmentsAreRemoved` failed before the fix. The tester's case passes.
