# The next commit reverted the retention of `main`

**Found by** a model tester of release 0.3.0. `setMinSnapshotsToKeep("main", 1000)` succeeded, and the value was gone a second later.

**Cause.** A request sets the whole reference from its base, and can assert only its head. Omitting the retention erases it.

**Fix.** `ReferenceRestorer` finds the other client's value in the metadata log, and the next request sets it again. That request expires no snapshot.

**Test.** `ReferenceTest.revertedRetentionOfMainIsRestoredOnce` failed before the fix, with and without a failover.

**Limits.** The old value is visible for one commit. A catalog without a metadata log, such as Nessie, gives no evidence.
