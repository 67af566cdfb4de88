# A replay doubled the dead letters of a job that had lost all its epochs

**Found by** a model tester. After an accepted rollback of all epochs of a job, a new job read its directory, as the runbook allows. A replay of the first job, before or afterwards, saved 5 records a second time, and `audit` passed.

**Cause.** The loss of all epochs frees the job's offsets for another job, but its dead letters stay in their table, and counted as replayable.

**Fix.** The command skips a dead letter if `main` is proven to lack its epoch and all earlier ones, also after the job has continued. The committer refuses a batch whose job has no later epoch, which covers an earlier
command line, and a rollback during a replay. Keeping the offsets once a replay has saved some was rejected: a replay and a submission could pass their checks at the same time, and the lost rows could not be read again.

**Cost.** Such dead letters cannot be replayed even if no other job reads them. Like the rows of their epochs, they are only in the source. A batch that release 0.5.0 committed after such a rollback is not noticed.

**Test.** `ReplayRollbackTest.deadLettersOfAJobThatHasLostAllEpochsAreNotReplayed`.
