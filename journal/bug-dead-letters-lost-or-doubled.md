# Dead letters were doubled, discarded, kept after their erasure, or out of reach

**Found by** model testers and a model reviewer of 0.5.0, each on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the removal of a job's watermark from the dead-letter table, its 20 dead letters were published again. So were those of a replaced job, after a restore of only the main table. | A missing watermark meant "nothing published". | If the table shows that it has had the watermark, the backlog is compared with the head's rows, as after a rollback. | `DeadLetterCopiesTest`: `removalOfTheWatermark...`, `restoreToBefore...` |
| One missing ledger entry of a removed job discarded all its 30 unpublished dead letters. | Any missing entry meant "the ledger was deleted after the publication". | If only the oldest entries are missing, the intact epochs are published. Otherwise no deletion explains the gap, so the files stay and the status names the entry, as for a running job. | `StagedDeadLettersTest.missingLedgerEntry...`, `DeadLetterCopiesTest.ledgerOfARemovedJob...` |
| After the main table was dropped and created again, an erased dead letter stayed in storage. | The committer maintained the dead-letter table only if a watermark of the main table had dead letters. | Otherwise it loads that table once in each term, and maintains it if it has a snapshot. | `StagedDeadLettersTest.deadLetterTableIsMaintained...` |
| The dead letters of a deleted job could not be replayed. | The command took the job's definition from the cluster. | It also accepts the job file. | `test_deleted_job_is_replayed_from_its_file` |
| Dead letters whose staged files were deleted, before their publication or before a late rollback, counted as deleted on purpose. | Only the audit compared the watermark's two counts. | `table status` reports them as lost. **They are still not recovered.** | `StagedDeadLettersTest.statusCountsTheDeadLetters...` |

**Options that were rejected, by reasoning.**

- To compare with the head at every job's first publication, or whenever another client has changed the table. It reads whole files, stops at an ORC file, and makes the copies
  depend on the head, so that another client's commits would starve them. The property `epochsink.rolled-back-epoch.JOB` is now set with the first watermark, and outlives it.
- To stop at every missing entry of a removed job. Its ledger is deleted by age over a week, so a drop of the dead-letter table in that week would block the job's successor.

**A wrong guess.** The first fix doubled no row, but the audit then reported missing ones: the removed watermark's rows still counted as another client's. The publication now takes them back.

**Still open.** A late rollback could copy the rows from the rolled-back snapshot, as 0.4.0 did; that was [built later](bug-late-rollback-loses-dead-letters.md). A row that was deleted with
copy-on-write returns with a republication, while its staged file exists.

**Costs.** One catalog load in each term of a table without dead letters, and 60 bytes of metadata for each job with dead letters.
