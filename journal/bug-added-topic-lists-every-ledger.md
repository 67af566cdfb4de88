# A topic that was added to an old job never started

**Found by** a model's review, and reproduced on real processes: 300 s after `job update`, no record of the topic was saved, and listings of all 9 ledgers overlapped.

**Cause.** The search for lost offsets took the running job's newest entries for lost ones, although they have none of the new slices. It then listed every other ledger, one page after another.
A week of 60 jobs has 36,300 pages. The call timed out after 2 minutes, its thread continued, and the retry started from the beginning.

**Fix.** The search takes the new slices, and so reads other ledgers only if one of those slices was lost. `BranchEndReader` lists ranges of 960 epochs, 64 at a time over all ledgers. It keeps
only the repeated epochs of a range, starts no request after the timeout, and a retry takes over its results.

| Option | Result |
|---|---|
| List only above the watermark | Misses a branch whose epochs the job has [passed again](bug-repeated-update-skips-restored-topic.md). |
| Record each abandoned branch when a job continues | Costs a request for each job in each term, and the branches of earlier releases would still need the listing. |
| No timeout | One failed request of 36,300 would discard all the others. |

**Tests.** `LostOffsetReaderTest.addedTopicOfARunningJobSearchesNoOtherLedger` fails with the former reader. `BranchEndReaderTest` covers the parallelism, the progress and the cancellation.

**Cost.** The job still lists its own ledger. For a week that is 630 requests in 14 rounds; this is calculated, and was not measured.
