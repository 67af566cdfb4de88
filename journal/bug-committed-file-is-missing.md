# An epoch was reported as saved although its file was deleted during the commit

**Found by** a model tester. A request was held for 12 s, and an orphan removal with an age of 10 s deleted its file.

**Cause.** Files were checked only before a request, and no requirement of the REST protocol asserts that a file exists.

**Fix.** `CommittedFileCheck` checks an epoch that is over 5 s old once the table has it, before a commit or an adoption is recorded. If the head references a missing file, the job
stops and the epoch stays unsaved. A file that a compaction or a delete has removed from the table does not count.

**Tests.** `EpochVerifierTest.committedEpochIsNotSavedWhileItLacksAFile` failed before the fix. `test_epoch_with_a_deleted_file_is_not_reported_saved` is the tester's case.

**Cost.** For such an epoch, one read of its manifest and a `HEAD` or listing of its files precede "saved".

**Settled** as an [assumption](cause-commit-conditions.md). The table still references the file. No check can close the window: a removal that has read the table before
the commit can delete after the check. Two extensions were not built:

| Extension | Objection |
|---|---|
| Check younger epochs too | Only a removal with an age under 5 s deletes their files. Every epoch would wait for a request for each of up to thousands of files. |
| Remove the epoch from the table, and stage it again | Its number would be committed twice, against P4. |

## Second fix: young epochs with a slow commit

A request that was held for under 5 s was still reported saved unchecked. `CommittedFileCheck` now also checks an epoch whose time from its preparation to its first view
is over 0.5 s and over twice the job's moving average. `EpochVerifierTest.youngEpochIsCheckedAfterASlowCommit` failed before.

| Option | Verdict |
|---|---|
| Check every epoch | By calculation, the fleet's 1,000 to 2,000 files a second cost $35 to $70 a day in `HEAD` requests, and "saved" waits for two more round trips and for every slow storage shard. |
| Check a sample of each epoch's files | It has the same two round trips, and misses a single file. |
| A fixed limit of 1 s | A slow or overloaded catalog would have every epoch checked, which adds load when there is least room for it. |
| The age since the epoch's close | An epoch that a slow shard has delayed would wait for that shard again. |

**Cost.** None for a commit of the usual duration. A slow one is saved after one read of its manifest and a `HEAD` or listing of its files.

**Still open.** An epoch under 5 s old whose commit took the usual time is not checked, nor is a term's first. A removal that deletes such files has an age limit within an ordinary commit, and so can
also delete after any check. The table still references the missing file, and scans fail until an operator removes it. To repair it from the writers' logs, a job would have to go back
to the offsets before an epoch that the table has, and remove that epoch and its successors. That changes P4, the ledger's chain and the alignment, and was not attempted.

Release 0.6.0 [checks every epoch, and restores deleted files](bug-file-deleted-in-flight.md).
