# The removal of a watermark closed its job's dead letters

**Found by** a model tester, from reading. A unit test with a whole committer confirmed it: the next snapshot counted 0 with 3 open dead letters, and `table status` omitted the job.

**Cause.** The count summed the watermarks. An operator can remove that of a retired job, whose rows and dead letters stay.

**Fix.** `TableView.listCountedWatermarks` adds the last removed job of each unused name, from `epochsink.dead-letter-epochs.JOB`. Its replay watermark and its watermark in the dead-letter table remain, so its replays and deletions are subtracted as before.

**Not counted.** A job whose name is in use again: the manual removes a watermark so that the new job reads the source from the beginning, and saves each record as a row or as a dead letter of its own.
Nor a job without that property, whose dead letters only release 0.4.0 or earlier has committed.

**Cost.** After an upgrade, the open dead letters of jobs that were removed under 0.5.0 count too. `table status` names those jobs.

**Test.** `DeadLetterSourceTimeTest.deadLettersOfARemovedWatermarkStayOpenUntilTheyAreDeleted` failed before.
