# `audit` missed rolled-back rows of a removed watermark

Found by a model tester of [an earlier fix](bug-audit-overlooks-missing-rows.md). No release had it.

**How it showed.** A job's epochs were rolled back, and its watermark was removed to read the source again. `audit` reported missing rows in the complete table.

**Cause.** The removal moved all of the watermark's rows to other clients' count, including those that `main` no longer had.

**Fix.** `LoadedTable.countOtherClientRows` counts only those of its rows that `main` has.

**Test.** `MissingRowAuditTest.rolledBackRowsOfARemovedWatermarkAreNotMissing` failed before the fix. It also checks that a later loss is still found.

**Cost.** None.
