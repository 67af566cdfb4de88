# A failover before a pause left the table unverified

**Found by** a model, from reading [the fix for pauses](bug-paused-job-is-not-verified.md). It repeated on real processes: the owner was killed while the response to its ledger upload was held, the job was paused, and `audit` exited with 3.

**Cause.** Only the owner that stored an attempt recorded it as abandoned.

| Option | Assessment |
|---|---|
| The next owner records every attempt after its last prepared epoch | After a restore of the coordinators' disks and the catalog, it would record a saved and lost epoch, and `audit` would pass. Not built. |
| Look for the commit's metadata file | A catalog may keep none, and maintenance deletes them. Not built. |
| **It records those of the previous round that closed after its own node started** | Chosen. A restore of the disks restarts every node, so that node's state has seen the whole life of the attempt. |

**Fix.** If the job is paused or has failed before it prepares another epoch, the next owner lists that epoch's attempts once. It compares two nodes' clocks: a wrong record needs the old owner's to be ahead by the duration of a restore.

**What remains.** Two histories were run on real processes with one coordinator. In the first it was killed while the upload was held. In the second its disk and the catalog were copied at that moment, the epoch was saved, and both were restored.
Both end with the same position in the state and the table, and one later ledger entry, but only the second has lost saved rows. So both stay `NOT VERIFIED`. So does a prepared epoch of a failed job, whose commit a restore may have removed,
an attempt that lands after the listing, and one from before two failovers.

**Cost.** One listing for each paused or failed job in each failover.

**Test.** `AbandonedEpochTest.nextOwnerRecordsAnUnpreparedAttemptThatClosedAfterItsNodeStarted`. The scenario above failed before the fix, and passed with it.
