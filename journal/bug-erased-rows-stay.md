# Erased rows stayed in a paused table, under a tag, and during steady deletes

**Found by** model testers of release 0.3.0. Each test failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The erasure procedure left the rows in a paused table. | Expiry searched the ancestors of `main` for the deleting snapshot, which the procedure expires. | The property `epochsink.erasures` records such snapshots. | `ExpiryTest.snapshotsWithErasedRowsExpireAfterTheDeletingSnapshot` |
| A tag outlived its `RETAIN`, with its files. | Expiry did not read `max-ref-age-ms`. | Such a tag no longer retains its snapshot, and is not restored. | `ReferenceTest.tagExpiresWithItsSnapshotAfterItsRetention` |
| With a delete every 3 s, no purge ran. | A delete's age was that of its manifest, which Iceberg's merge replaces. | A new delete manifest inherits the age of the unexamined ones that it replaces. | `RewritePlannerTest.mergeOfDeleteManifestsDoesNotPostponeThePurge` |

**Limits.** A branch, and a tag on another client's snapshot, are left to that client's expiry. A failover restarts the age of deletes.
