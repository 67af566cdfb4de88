# Status had wrong figures for dead letters and rolled-back rows

**Found by** model testers of release 0.5.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `table status` of a dead-letter table had 4 open dead letters after their replay, and no source time. | Its watermarks count dead letters too, and the replays are in the main table. | It omits those rows. | `TableStatusTextTest` |
| After a drop of that table, 3 dead letters stayed unpublished and open for ever. | Their ledger entries were trimmed, so the job never got a watermark in the new table. | They count as deleted once the ledger has shown that nothing can be published. | `ChangedDeadLetterTableTest` |
| `job status` counted 100 rows that an accepted rollback had removed. | It has the job's own total. | It names the lost epochs and their rows. | `ChangedDeadLetterTableTest` |
| Maintenance blamed the catalog after another client had expired all snapshots but one. | One snapshot looks the same in both cases. | The reason names both. A quiet dead-letter table gets an empty second snapshot if its main table shows two. Trusting the main table alone was rejected, because a wrong guess would delete files that the catalog retains. | `ChangedDeadLetterTableTest` |
| Dead letters stayed `Lost` after their rollback was undone. | The watermark keeps the loss. | Status applies the audit's comparison of row counts to the head's summary. It needs all lost rows of the table to have returned. | `ChangedDeadLetterTableTest` |
| A removed node that kept running exported a growing source lag, which paged for a healthy job. | Its state still names it as the owner. | A node that is not ready omits the freshness and the source lag, because another node may be saving the job. | `test_membership.py` |

**Bugs in these fixes.** CI found that an unreadable watermark of the dead-letter table made its status throw (`SequencerTest`). A tester (a model) found that each job of a list had the lost epochs of all jobs (`StatusReaderTest`). Both are fixed.
