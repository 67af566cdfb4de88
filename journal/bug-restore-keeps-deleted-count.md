# After a restore, snapshots counted too few open dead letters

**Found by** a model tester on real processes: the head counted 0 with 4 open dead letters, so the billing script returned a short hour.

**Cause.** The scan counts the deleted dead letters up to the dead-letter table's watermark. After a restore of the main table alone, that watermark is of a chain that the main table lacks, and its deletions were
subtracted from the dead letters of the new chain.

**A first fix** repeated the scan once epochs are superseded, which only the next publication records. Its remainder was thought to last about two seconds. It lasted for ever if the job saved no further dead letter:
with 2 open dead letters before the backup and 2 deleted ones after it, the count stayed 0.

| Option | Assessment |
|---|---|
| Subtract no deletion while the chains differ | A table whose dead letters were all deleted would be unbillable until its next dead letter. Not built. |
| Count the deletions of each epoch | Exact, but deleted rows have no epoch, so it needs each ledger entry. Not built. |
| **Assume that the superseded dead letters were deleted first** | Chosen. It is exact if all of them were deleted, and otherwise an upper bound of the open ones. |

**Fix.** `DeadLetterPlanner.countSuperseded` uses the comparison of the two chains that publication makes anyway. While that is pending, or the new chain has unpublished dead letters, no deletion is subtracted.
Status and snapshots now take their counts from one method.

**Tests.** `DeadLetterSourceTimeTest.deletionsOfSupersededEpochsAreNotSubtractedAfterARestore` and `...FromLaterDeadLetters`, which also covers the first fix. Both failed before.
