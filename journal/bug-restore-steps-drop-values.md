# The runbook's steps for a restored catalog dropped the values of a later column

**Found by** a model tester. A column was added after the backup. Step 1 read the records again by the restored schema, and `on_unknown_field: ignore` dropped their values.

**Cause.** The schema change was repeated only in step 4.

**Fix.** The runbook repeats schema changes first, and changes of rows only after the jobs have caught up. No program changed: a column that is absent from a table cannot be told from one that was dropped.

**Test.** None in CI. The tester's control adds the column first, and keeps the values.

**Since 0.6.0.** A model tester showed the remaining case on real processes. The job now stores its columns, and stops while the table lacks one; see [job requirements](job-requirements.md).
`ResubmissionTest.jobThatIgnoresUnknownFieldsNeedsItsColumnsAfterARestore` and `columnThatWasAddedAgainSinceTheBackupIsRequired` failed before that fix.
