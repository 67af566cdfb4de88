# The search for lost jobs ends a retirement

**Found by** a model tester of [the search for retired jobs](bug-job-retired-in-backup.md). `job retire` succeeds, but another job's next commit ends the retirement, and the table's saved-through time stops. Both cases passed before that change.

| Trigger | Cause, from the code |
|---|---|
| A job is retired in the backup, and has run since. After the restore it is retired again, while the other job is paused. | `LostJobSearch` keeps its result until the next epoch, and a new retirement does not remove the job from it. |
| A job is deleted with an uncommitted epoch and retired. `main` is rolled back to its last epoch. | `LostJobReader.hasRunSinceRetirement` compares that epoch's close with the head's timestamp, which the rollback has lowered. |

**Fix.** A result is dropped once the job's generation differs from the searched one. The close is compared with the last entry of the snapshot log, which a rollback raises.

**Tests.** Both cases of `test_lost_retirement.py` failed before the fix.
