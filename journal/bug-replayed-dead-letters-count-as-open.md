# After any rollback, a second replay made replayed dead letters count as open

**Found by** a model tester on real processes. All 18 records were rows and the dead-letter table was empty, but the head counted 8, so the billing script returned no hour.

**Cause.** The replay watermark's row count includes rolled-back batches, and names only the last batch's snapshot. With an earlier fork on record, `ReplayedCounts` could not tell whether it had removed a batch, and no replay was subtracted.

| Option | Assessment |
|---|---|
| Store the live rows, or the first batch's sequence number, in the replay watermark | It helps neither a table that 0.5.0 has replayed, nor one whose last batch is rolled back. Not built. |
| Read the replay ledger in each load | A long or damaged ledger would delay or stop epochs. Not built. |
| **Count from the replay ledger in the committer's scan** | Chosen. It changes no format. |

**Fix.** If the properties do not decide the count, the scan counts the distinct offsets of the batches on `main`. It has no result while a batch is uncertain, which `confirm-replays` ends.
The result applies only to views with the same `ReplayedCounts.describeState`, so the first commit after a further rollback subtracts nothing.

**Cost.** In such a table, a replay's own snapshot can count all replayed dead letters as open, and the next one corrects that. The committer reads the job's replayed offsets after each replay, rollback and failover.

**Test.** `DeadLetterSourceTimeTest.batchesAfterAnUnrelatedRollbackAreSubtractedUntilTheyAreRolledBack` failed before.
