# A marked copy was read before its original

**Found by** a model tester. One scan found `NAME` and `NAME - Copy`. A larger copy doubled the rows; an equal one became the slice, and the live file was held.

**Cause.** New files were ordered by size and name, but a marked copy is recognized only after its original.

**Fix.** A marked name follows its listed original. `BackupCopyTest.originalIsReadIfOneScanFindsItWithItsBackup` failed before the fix.

**Cost.** If only the marked file is complete, its additional lines are held, and `Blocked by` names it.
