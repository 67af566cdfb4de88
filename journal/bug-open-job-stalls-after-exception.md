# Open: a job stalls after an exception in its committer

**Found by** simulation seed 400,064,139, which a model tester ran. Another client kept changing the data paths, and an injected exception then interrupted `JobReconciler.reconcileJob`.
The job stayed at 32 of 39 records for 480 s without faults. No row was lost or doubled. It was not seen on real processes.

**Cause.** Not traced, and no fix was tried. `EpochPlanner` resets only the job's adoption after such an exception, so another interrupted call may never end.

**Test.** `FailingSeedsTest.jobContinuesAfterAnExceptionInItsCommitter` is the expected failure.
