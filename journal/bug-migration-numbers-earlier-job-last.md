# The migration numbered an earlier job after its successor

**Found by** a model's review, and reproduced on real processes. Under 0.4.0 a job's watermark was removed, and its name was reused during the rolling upgrade. After a restore of the catalog
and a loss of state, the table had a current saved-through time without the second job's 10 rows, and `audit` passed.

**Cause.** A derived record always got the next generation. The second job had stored generation 1, so the first got 2, and only the last generation of a name counts.

**Fix.** A job whose first ledger entry is older than that of a recorded job gets a generation below it, which can be 0 or negative. Stored records are immutable, so they are not renumbered.

**Test.** `LostOffsetReaderTest.jobOfTheRollingUpgradeIsLaterThanTheEarlierJobsOfItsName` failed before the fix.

**Cost.** None. Records that 0.5.0 has derived keep their order, which matters only for a backup from that upgrade.
