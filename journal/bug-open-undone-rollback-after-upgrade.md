# Open: a rollback under 0.3.0 that is undone after the upgrade can double dead letters

**Found by** a model tester. Release 0.3.0 republished after a rollback to before a job's first dead letter. After the upgrade, the former head was made current. The table ended with 4 rows for 3 dead letters, and `audit` passed.

**Cause.** The republication moves `first_sequence_number` and, under 0.3.0, records no `republications`. So `LoadedTable.findLastSharedEpoch` takes the former head for that of an earlier job with the same name.

**Partial fix.** `DeadLetterAppender.findLiveEpochs` does not add a rolled-back epoch again if the head has all its staged files. It reads the head's manifests only if a snapshot on `main` lists that epoch number.

**Still open.** A former head that has the rows in other files, after a compaction or an earlier republication, is not recognized. Nor is one whose snapshots of epochsink have expired.

**Tests.** `UndoneDeadLetterRollbackTest`, which has the expected failure, and `testing/known-issues/test_undone_rollback_after_upgrade.py`.
