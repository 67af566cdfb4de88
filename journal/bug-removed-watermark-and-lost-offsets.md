# A removed watermark hid one loss, and revived another

**Found by** a model tester of the fix of [the cutover's check](bug-cutover-compares-start-fingerprints.md).

| Steps | Result |
|---|---|
| Two jobs of one name read different topics, and a restore removed both. The first was repeated, and its watermark removed again. | The second started at `latest`, without its 10 saved rows. `audit` passed. That fix had introduced the skip. |
| Job b had saved the lost records of job a. Later b's watermark was removed, and job c took over. | `audit` failed, and c's failure proposed offsets that doubled 160 rows. |

**Cause.** A job without a watermark was taken for nothing in the second case, and in the first for everything that an earlier generation of its name had lost. The wrong guess was that a later
generation always repeats the earlier ones. The audit had both mistakes, with record counts in place of offsets.

**Fix.** `RemovedJobs` gives both checks the records of such jobs, and they cover only the offsets in those. A removed job that is known to be earlier covers nothing, because the later one was meant to
read its input again. Generations order the jobs of one name, and `epochsink.registered-jobs` the others.

The tester also noted, by reading, that a job with `repeats_input_of` was told to start at the other job's lost offsets, although its rows do not replace that job's. The two no longer bound each other.

**Limits.** A lost job is not in that property, so every removed job under another name counts as later. A removed job without a deletion record covers nothing, so a successor stops.

**Tests.** `LostOffsetReaderTest.removedRepetitionOfAnEarlierJobDoesNotCoverTheNextJobOfItsName`, `removedJobCoversLostOffsetsOnlyIfItIsLater` and `jobThatRepeatsTheInputOfALostJobKeepsItsOwnStart` pass. They were not run without the fix.
The tester's two cases pass.

**A regression of that fix.** Another model tester found that it dropped a lost job's empty range if any removed job had read the partition. A job that had read nothing there then
started at `latest` again, and skipped 10 records. A range is now dropped only if a removed job has saved offsets from its start on. The tester's case failed before and passes;
`earlierRemovedJobDoesNotCoverTheStartOfALostJobWithoutRecords` repeats it, and was run only with the fix.

**Cost.** None.
