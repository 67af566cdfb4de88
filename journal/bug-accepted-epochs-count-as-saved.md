# Epochs that an acceptance recorded as lost counted as saved

**Found by** two model testers. Every epoch of the deleted job a was rolled back, job b saved the same input, and the rollback was accepted. `audit` then failed the correct table.
When a was submitted again after b, 100 of 200 records were in the table twice.

**Cause.** An acceptance lets a job continue, and the view then reported its watermark as on `main`. So a's ranges overlapped b's, and every comparison takes an overlap for two jobs that are meant to share their input.

**Fix.** `Watermark.mayHaveEpochsOnMain` stays false while exact lost ranges cover all epochs, so the audit and new jobs ignore that job. If it is submitted again, its slices start at its
end offsets. Its later ledger entries and records therefore have only what it saves from then on, and the overlap never returns, in either direction or for a new file.
From state version 6, a file that the two jobs found at different lengths is compared by its first lines also when both have saved a part of it.

| Option | Result |
|---|---|
| Subtract the lost ranges in each comparison | Their offsets are in ledger entries, which are trimmed after a week, and the replicated state's comparison has no table. |
| Never take an overlap for sharing | Stops the jobs that release 0.2.0 let share their input. |

After a partial loss the job's whole range still counts, so no other job can overlap it without `repeats_input_of`.

**Tests.** `ResubmissionTest.acceptedEpochsAreNoSavedInput`, `rolledBackJobStopsIfItsSuccessorHasPassedIt`, `rolledBackJobThatContinuesStopsItsSuccessor` and
`RestoredJobTest.fileThatAJobContinuesAfterARollbackIsComparedByItsFirstLines` failed before the fix.

**Cost.** None. A job that 0.5.0 has already continued keeps its overlap.
