# A deposed committer committed an epoch of a replaced job

Found by a model tester.

**How it showed.** The committer was paused and partitioned while job a had a prepared epoch with offsets 100 to 199. Job a was deleted, and job b saved those offsets.
The old committer resumed, reached the catalog, and committed the epoch on the new head: 300 rows for 200 records.

**Cause.** A deletion leaves the watermark unchanged, so the epoch still followed it. `SuccessorCheck` ran only for new or possibly restored jobs, and the old node counted a as current.

**Fix.** `SuccessorCheck.checkUnknownEpochs` compares every Kafka and file job with the watermarks that the committer's replicated state lacks, in the view on which the request is planned.
To a deposed committer, a successor is such a watermark. The result is kept until those watermarks or the number of the job's slices change. No message or record changes.
A lease was not chosen, because a pause can follow its check.

**Test.** `RestoredJobTest.deposedCommitterCommitsNoPreparedEpochAfterATakeover` failed before the fix.

**Cost.** After a deletion, the table's other Kafka and file jobs wait for one read of a ledger entry. Each plan of such a job iterates over the table's watermarks. Neither was measured.
A deposed committer of release 0.3.0 still has the defect.

**Failed attempt.** The first version also compared a job without slices, for which no position is read, and so blocked every new job beside a deleted one. The rerun of the original case showed it;
`jobWithoutSlicesContinuesBesideADeletedJob` covers it.
