# After a restore, a successor's check compared start fingerprints

**Found by** a model tester of release 0.5.0; 0.4.0 was not affected. Job a saved the offsets 0 to 19 of 8 partitions, job b took over at 20, and the catalog was restored to offset 10.

| Situation | Result |
|---|---|
| Job a had no deletion record | Job b ran, and 80 of 240 saved rows were missing. `audit` exited with 0. |
| Job a had one | The failure proposed 10 or 20 at random for each partition, so the runbook's step never ended. |
| The table was repaired, and job c took over later | Job c stopped although nothing was missing. |

**Cause.** `LostOffsetReader` used a `Slice` without its start offset as a map key. Release 0.5.0 added the start fingerprint to that message, so two jobs' keys for one partition differed.
The test's slices had no fingerprint.

**Fix.** `SliceKey` has the name and the identity, and replaces two private copies of that record. The review of the reader found four more places where a position stood for the content:

| Before | Now |
|---|---|
| A deleted job had lost records if its record's epoch was above the watermark's. After a resubmission, empty epochs passed that number. | The record's offsets are compared. |
| One later offset of any job covered the whole lost range. | The rest of the range stays lost. |
| A job with `repeats_input_of` covered it too, although it saves rows of its own. | It covers nothing. |
| The offsets came only from the ledger, which orphan removal deletes. | The record has them too. |

A job's unreadable last entry counted as "nothing saved", which proposed offsets that double rows. The reader now falls back to the job's record, and otherwise waits, but only for that job's slices.
The proposal also lists every new partition, because `start_from.offsets` refuses an incomplete list.

**Tests.** The slices of `LostOffsetReaderTest` now have fingerprints, and its first epochs start at their start offsets. With the former reader, two of its earlier tests fail, and so do
`repairedCutoverLosesNothingForTheNextSuccessor` and the three tests after it.

**Cost.** A job that starts a slice of a deleted job above offset 0 reads the last ledger entry of each job of its table, in parallel.
