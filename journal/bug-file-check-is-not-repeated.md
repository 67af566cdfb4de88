# A job stopped for a missing file that had returned

**Found by** a model, from reading. It was shown with a coordinator node on the simulated table service, not on separate processes.

**How it showed.** A committed epoch's file was missing at its check, and was stored again 1.5 s later. After 5 s the job stopped with "references the file ..., which was deleted", and needed `job resume`. No row was lost.

**Cause.** After a failed check, `CommittedFileCheck` loads the table for 5 s to rule out a stale view. It repeated the check only for a new head, but a file returns without a commit.

**Fix.** The job stops only if a check that started after those loads fails too. Checking at every load was not built: it costs 10 checks a second, and the last can still be older than the confirmation.

**Test.** `EpochVerifierTest.committedEpochIsSavedIfItsFileReturnsBeforeTheJobStops` failed before the fix.

**Cost.** One more check before such a stop.
