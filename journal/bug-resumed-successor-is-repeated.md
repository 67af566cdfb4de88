# A job repeats its successor after a rollback is undone (open)

**Found by** seed 205 of the [random test of procedures](random-procedures.md), which is model-made, at its seventh step. A rollback removes all epochs of the deleted job a, and job b reads its input.
The rollback is undone, so b loses all its epochs, and is resumed after the acceptance. When b is deleted and a is submitted again, a saves b's later records again.
On separate processes with a JSON Lines source, 10 of 110 records were in the table twice. Without the undo, a stopped.

**Cause,** by reading. Only a submission moves the start offsets of a job that has [lost all its epochs](bug-accepted-epochs-count-as-saved.md), and `job resume` does not. So b's range overlaps a's, which is on `main` again,
and `SavedRanges.findSuccessorError` takes an overlap for intended sharing.

**Untried fixes.** Move the start offsets also when such a job is resumed. Or take an overlap for sharing only if no acceptance lists either job.

**Test.** It has no expected failure yet. Run `RandomProceduresTest` with `-DfirstSeed=205 -DseedCount=1 -DstepCount=7`.
