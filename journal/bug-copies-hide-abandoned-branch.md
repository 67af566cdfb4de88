# Copies of ledger entries hid an abandoned branch

**Found by** the model that added [copies of slow uploads](slow-storage-partitions.md), by reading, and confirmed by a unit test.

**Symptom.** A restore removed the epochs in which a job had added a topic. Each of the 20 epochs after the lost ones had two ledger entries. The search found no lost offset,
so `start_from: latest` would have skipped the saved records.

**Cause.** The end of a branch was inferred from a fall in the number of entries, with 16 epochs of tolerance. Copies, discarded attempts or a second abandoned branch keep that number up.

**Fix.** An entry names its ancestor at the last multiple of 64. So the entries of one such epoch show how many branches pass through the 64 epochs before it, and only an epoch with more entries is read.

| Option | Result |
|---|---|
| A larger tolerance | The same bug after more epochs |
| Read every epoch with several entries | Exact, with three requests for each lost epoch |
| Count the branches by skip references | Chosen. Exact, with three requests for each 64 lost epochs, and for up to 63 at each end |

**Tests.** `LostOffsetReaderTest.lostSlicesAreFoundBeforeManyEpochsWithTwoEntries` failed before the fix. `BranchEndReaderTest` bounds the reads. No case ran on real processes.

**Cost.** A day of lost epochs at one a second takes about 4,400 requests in place of 48, 64 at a time. This is calculated.
