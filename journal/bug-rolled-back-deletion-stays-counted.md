# A paused job's count of open dead letters stayed 0 after a rolled-back deletion

**Found by** a model tester, from reading. A unit test with a whole committer confirmed it.

**Cause.** The committer added an empty snapshot only to lower the head's count. After a rollback of the dead-letter table had restored deleted rows, nothing raised it until the next epoch.

**Fix.** It also adds one if the head's count is too low. A first design did so at any difference. But a new committer knows of no deletion until its scan has ended, so each failover would raise the count and lower it again,
and a committer that ends before its scan would leave it high. It therefore raises the count only while no load, comparison or scan is pending.

**Limit.** The count follows the dead-letter table by one load and one scan, and only while the table has a job.

**Tests.** `DeadLetterSourceTimeTest.rollbackOfADeletionRaisesTheCountOfAPausedJob` failed before. `failoverAddsNoSnapshotToAPausedJobWithDeletedDeadLetters` guards against the first design.
