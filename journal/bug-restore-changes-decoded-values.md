# The steps after a restore changed saved values

**Found by** a model tester, on real processes.

**Symptom.** Since the backup, `timestamp_unit` had changed from `s` to `ms` with the producer. After the runbook's steps, 10 saved rows had times in 1970. A changed mapping made 10 values null. `audit` passed.

**Cause.** A job decodes all lost records by its current definition, and nothing outside the cluster's state showed that it had had another.

**Fix.** Before a job's first round with a definition, its committer stores the keys that decide its values, with the number of records saved so far. A job that would continue below a change stops,
and names the keys and the object. It cannot be given the right definition, because a job has no end offset. So the operator deletes the object, and corrects the rows.

**The same cause.** The tester also started a coordinator on a disk from before an update. The job continued with its old unit, and saved 10 new rows in 1970. A job whose state lacks
epochs of the table now stops if its keys are not the last stored ones. A first version would have stored them as another change (`restoredStateStopsAJobUntilItsUpdateIsRepeated`).

| Option | Why not |
|---|---|
| A field of the job's replicated state, set by the update | It misses a change by deletion and submission. |
| A digest in each ledger entry | The check must find every change among the lost entries, and orphan removal deletes those. |
| A digest in the store state | A node of 0.5.0 computes the state without it, so the audit of the chain would fail. |
| An object from each process's first epoch | Their number grows with jobs times restarts. |

These were compared by reading.

**Tests.** The tester's case changed values before the fix; now its submission fails with the new message. `ResubmissionTest.jobStopsBelowAChangeOfItsDecodingUntilThatIsDeleted` repeats it.

**Cost.** One listing and one upload before a job's first round and after such an update; a listing and a read after a node's start. Generators have none.

**Limits.** Changes before the upgrade are unknown. A job under another name has its own definition. Later entries cover [restored state without a later epoch](bug-restored-state-lacks-an-update.md) and [upgraded jobs](bug-upgraded-job-has-no-decoding.md). The count is that of the committed epochs, so a backup from between those and the epochs that were prepared at the update passes; a paused job has none.
