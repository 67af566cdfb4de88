# Moved start offsets hid the epochs of an undone rollback

**Found by** a model's review of [the fix for resumed jobs](bug-resumed-successor-is-repeated.md), and shown by a unit test. Job b loses all its epochs, is submitted again, and commits only an empty epoch.
The rollback is then undone, and b is deleted. Its predecessor was not stopped, although b had the following records on `main` again. A new job on that input would have passed likewise.

**Cause.** The submission [moves b's start offsets](bug-accepted-epochs-count-as-saved.md) to its end offsets, and the comparisons read only b's last ledger entry, whose ranges were empty.

**Fix.** If `main` has an epoch of a deleted job and lacks the next one, the job's position takes its start offsets from that epoch's entry. The caches of positions have that epoch in their keys.

| Option | Result |
|---|---|
| Move the start offsets back | Not built. A deleted job writes no entry. |
| Store the first start offsets in each entry | Not built. It changes the ledger and the state, and a second move needs a third offset. |

**Test.** `ResubmissionTest.epochsThatReturnAfterTheStartOffsetsHaveMovedAreSavedInput` failed before the fix.

**Cost.** The position of a job that has lost some of its epochs takes the reads of one search of its ledger.

**Limit.** The ledger of a running job is trimmed after a week. If that entry is gone, the moved start offsets count again. They hide only a slice that has had no record since the move, and a job is stopped by any other slice.
