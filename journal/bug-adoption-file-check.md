# The check of adopted epochs keeps a job from starting

**Found by** a model tester of [that check](bug-unchecked-files-of-saved-epochs.md), which release 0.3.0 lacks. A job on an intact table is deleted and submitted again, and stays in the phase `starting`.

| Trigger | Status | Cause |
|---|---|---|
| `max_snapshots_per_request` is 64, and a storage read takes 350 ms | `TimeoutException` | `StagedFileVerifier.findMissingLedgerFile` makes three sequential requests for each of 128 epochs, in one call with a timeout of 2 minutes. A retry starts from the beginning. |
| Storage answers 403 for a manifest of the last two epochs, which compaction has replaced | `Cannot read` that manifest | `findMissingLiveFile` reads the manifest before it checks whether the table references it. |

**Fix.** The entries and the manifests are read in parallel. Status 403 is ignored for a manifest that the head does not list.

**Tests.** Both cases of `test_adoption_file_check.py` failed 3 times of 3 before the fix.
