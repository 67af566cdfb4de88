# A stale view stopped a job for a file that maintenance had deleted

**Found by** simulation seed 1383 in CI, after another fix had changed its schedule. The job stopped with "references the file ..., which was deleted", on an intact table.

**Cause.** Restored coordinator state had old prepared epochs, and a stale load still referenced their manifest. `CommittedFileCheck` took that one view for proof.

**Fix.** The job stops only after 40 further loads over 5 s, and the check is repeated whenever the head changes.

**Test.** `SimulationTest.fixedSeedsKeepEveryPromiseAndReachTheRareBranches` failed before the fix. The case was not run on real processes.

**Cost.** A job with a missing file stops at least 5 s later. Its epoch is unsaved meanwhile.
