# `audit` passed damaged tables, and failed correct ones

**Found by** model testers of release 0.5.0, in ten cases on real processes. The row on offsets is from a model's reading, and a unit test confirmed it.

## False success

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 10 of 110 rows existed, and the exit code was 0. | `NOT VERIFIED` had the code of success. | It exits with 3. | `MissingRowAuditTest` |
| `--deleted-rows 5` passed without 5 rows and 2 dead letters. | The count applied to each table. | It applies to their sum. | `DeadLetterAuditTest.deletedRowCountCoversBothTablesTogether` |
| `OK` after an accepted rollback of 100 rows. | Another client had appended 100 rows and expired that snapshot, so the totals agreed. | If acceptances may cover more rows than the totals lack, only the rows in epochsink's files count. | `expiredInsertionsDoNotHideAnAcceptedRollback` |
| `OK` after a restore had removed a forgotten job's last epoch. | A ledger entry does not prove a commit, so the last ones were ignored. | Their records are `NOT VERIFIED` if the table lacks them 30 s after their close, unless a deletion has abandoned them. | `DeletedJobAuditTest.lastEpochOfAForgottenJobIsNotVerifiedAfterARestore` |
| `OK` after a restore, once a resubmitted job had saved as many records from other files. | A deletion's record was compared by its count. | If the watermark does not descend from the record's epoch, its offsets are compared. | `recordsOfOtherFilesDoNotCoverThoseThatARestoreHasRemoved` |
| `OK` with a three-line file that two jobs had saved under two names. | Slices were compared by name. | Two jobs' files with the same identity and length are `NOT VERIFIED`. | `DamagedTableAuditTest.equalFilesWithDifferentNamesAreNotVerified` |
| Status named one of two incomplete snapshots, and the first as the rollback target. One acceptance covered both. | The walk ended at the first shortfall. | It collects them all, and the target is the parent of the oldest. | `SnapshotTotalsTest.errorNamesEverySnapshotThatAnAcceptanceWouldCover` |

## False failure

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an accepted rollback of a merge-on-read `DELETE`, it advised deleting the restored rows again. | An acceptance makes rolled-back snapshots count as on `main`. | Only proven ancestors count. | `CompactionDeletesTest.auditPassesIfAnAcceptedRollbackHasUndoneADelete` |
| It failed for good after a rollback of the dead-letter table was undone. | The watermark keeps its count of lost rows. | It passes if epochsink's snapshots on `main` have added exactly that many rows beyond the watermarks. | `UndoneDeadLetterRollbackTest.auditPassesAfterUndoingARollbackPastDeletedStagedFiles` |
| It failed after another client had expired its deletion before the next epoch. | The gap in the history was not noticed. | Another client's snapshot with an unknown parent makes the rows `NOT VERIFIED`. | `deletionThatExpiresBeforeTheNextEpochIsNoDiscrepancy` |
| It ended with an error when files expired faster than it read them. | | That is `NOT VERIFIED`, and the other checks still run. | None |

## Options and wrong guesses

- **One acceptance for each incomplete snapshot** was written first, and cannot work. An acceptance commits a snapshot with exact totals, so it covers all ancestors, and a check of the ancestors would refuse both acceptances.
  The former expected failure asked for that second stop. Its replacement requires that status names both snapshots before the acceptance.
- **Reading an expired deletion from earlier metadata files** would give `OK` in place of `NOT VERIFIED`. It was not built, because it puts an unbounded number of reads into the commit path.
- **A record after each commit** would decide the last epochs of a forgotten job, at one more upload before each "saved".
- **Lost counts for each job in each summary** would also correct `table status` after an undone rollback. Status [compares the totals](bug-status-of-dead-letters-and-rollbacks.md) instead.

**Cost.** Scripts that treat every other code than 0 as a failure now stop at `NOT VERIFIED`. An audit waits for the epochs in flight, and up to 30 s for one that a pause or a stop has abandoned, which is then `NOT VERIFIED` until the job continues.
Three tests expected success from an audit with `NOT VERIFIED`, and now expect that verdict. `bench` checks each row itself, and still accepts it.
