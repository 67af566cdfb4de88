# The table properties kept their times after a rollback

**Found by** a model tester, from a sentence of the manual. `epochsink.table-source-time` showed 02:59 while the first hour had 10 of 60 rows, for as long as the job was stopped.

**Cause.** Properties survive a rollback. Only a request corrects them, and each request moves `main`, which waits for the operator.

**Fix.** `RolledBackTimes` removes both times in a catalog call without a snapshot, which asserts the rolled-back head. An absent time is always safe, so the call needs no order with the requests.
Once the rollback is undone or accepted, the next snapshot sets them again. To set the times of the new head instead would need that order, and the head can be another client's.

**Test.** `JobRecordTest.rollbackRemovesTheTimesFromThePropertiesUntilItIsUndone`.

**What remains.** The property is too high until the committer's next load, and while the table has no committer. No client can prevent that, because the rollback is another's commit.
The manual's scripts read the snapshot's summary, which is right at all times.
