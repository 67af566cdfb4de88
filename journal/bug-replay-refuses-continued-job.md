# A replay refused the dead letters of a job that had continued

**Found by** a model tester. A rollback removed all epochs of a job, which had 4 dead letters. After the acceptance the job was resumed, and saved more rows. The replay skipped the 4, and advised a new job,
which was refused because the first job had that input. So the records could not be saved.

**Cause.** [The refusal](bug-replay-after-loss-of-all-epochs.md) tested only the dead letter's own epoch, although a job that continues takes its input back.

**Fix.** `ReleasedInput` lets such a dead letter pass if the job's range in its slice is not empty, which stops every later job, and no other job with epochs on `main` may have its offset.

| Option | Result |
|---|---|
| Test the watermark's epoch, as the committer does | Not built. A job [can continue after a successor](bug-accepted-epochs-count-as-saved.md) has read its input, so the records would be saved twice. |
| Refuse only below a moved start offset | Not built. Every submission after such a loss moves it, also without a successor, and a job that continued under 0.5.0 has kept its own. |

A job with a fixed slice count keeps the refusal. Its ledger does not identify its input, so a successor cannot be excluded, and nothing stops the new job that the message advises.

**Tests.** The tester's case failed before the fix, and passes on separate processes. `ReleasedInputTest` covers the successor and the empty range.

**Cost.** One ledger read for each job of the table, only in a replay that meets such a dead letter.

**A regression of the fix.** A model reviewer found that it overlooked a successor whose watermark was removed, so a replay saved that job's rows again. After the removal of any job's watermark, such dead letters are now refused, as before the fix.
`ReleasedInputTest.recordStaysReleasedIfAnotherJobsWatermarkWasRemoved` failed before.
