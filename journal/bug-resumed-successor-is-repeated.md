# A job repeated its successor after a rollback was undone

**Found by** seed 205 of the [random test of procedures](random-procedures.md), which is model-made, at its seventh step. A rollback removes all epochs of the deleted job a, and job b reads its input.
The rollback is undone, so b loses all its epochs, and is resumed after the acceptance. When b was deleted and a was submitted again, a saved b's later records again.
On separate processes with a JSON Lines source, 10 of 110 records were in the table twice. Without the undo, a stopped.

**Cause.** Only a submission moved the start offsets of a job that has [lost all its epochs](bug-accepted-epochs-count-as-saved.md), and `job resume` did not. So b's range overlapped a's, which was on `main` again,
and every comparison takes an overlap for intended sharing.

**Fix.** Before the committer lets a job without epochs on `main` continue, it compares the job's lost ranges with those of the jobs that the replicated state lacks. If they overlap, it adopts the watermark again,
with each slice starting at its end offset. This also covers a job that never failed, because the acceptance came first, and one from restored coordinator state.

| Option | Result |
|---|---|
| Take an overlap for sharing only if no acceptance lists either job | Not built. It stops a, but the comparison of new files, the replicated comparison and `audit` would still see the overlap. |
| Move the start offsets in the transition of `job resume` | Not built. The replicated state does not know which epochs the table has lost. |
| Move them after every loss of all epochs | Not built. If that rollback is undone, the job's rows return while its ranges exclude them, so a new job could read them again. |

**Tests.** `ResubmissionTest.jobThatIsResumedAfterAnUndoneRollbackStopsItsPredecessor` and seed 205 failed before the fix.

**Cost.** One fence and one round for such a job. The record is an `AdoptWatermark`, which every release applies alike, so the formats and the models are unchanged.
