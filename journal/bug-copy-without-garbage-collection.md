# The owner deleted the files of a copy that had a job

**Found by** a model tester of release 0.3.0. A registered copy with a running job and `gc.enabled=false` became unreadable after two grace periods. The owner also trimmed
ledger entries that a copy's watermarks named, even with `gc.enabled=false`.

**Cause.** Markers were the owner's only sign of a copy, and a table stored none unless it was allowed to delete. Ledger trimming ignored copies.

**Fix.** A copy stores markers whatever its settings and blockers. Trimming stops for a copy and for `gc.enabled=false`.

**Test.** The two cases `DeletionSafetyTest.*WithoutGarbageCollection*` failed before the fix.

**Cost.** The ledger of such a table grows.
