# Checks without exemptions

## Problem

The simulation of 0.2.0 failed 12 of 1,003,200 seeds, and missed defects that directed tests of real processes found within an
hour. Its checks excused slow backlogs under small limits, its stager had at most 6 partitions, and its restore stopped all
writers and restored both tables together.

## What each stricter check found

Each ran before the product was fixed.

| Change | Failing seeds | Defect |
|---|---|---|
| P10 for every record, and no extension of the deadline by saved rows | 37 of 1,500 | Status named no cause for a backlog. |
| A restore of one table alone, and a rollback of the dead-letter table | 15 of 1,000 | Dead letters stayed unpublished. |
| Writers keep running through a restore | 6 of 700 | The job never ran again. |
| Stale loads together with restored coordinator state | 2 of 2,500 | P6 |
| The grace period also holds after a restore and after another client's expiry | 15 of 2,500 | Early deletion |

Wide tables with many partitions made no random seed fail, because at 40 records a second even a short epoch keeps up. The scripted
backlogs of `ProgressTest` did fail: 1,947 of 12,000 rows after five epochs.

## The form of the checks

- **P10 adds up the time without a cause.** The old check started again at each blocker, and a pending commit is one for a moment
  in many epochs. The sum restarts only with a new owner. *Wrong guess:* that the term identifies the owner. Restored state repeats terms.
- **P9 among slices counts epochs with rows**, because an outage delays all slices alike. It does not count the epochs that were
  prepared before the record waited.
- **P9 among jobs needs default limits.** With logs of 4 KiB, 3 of 2,000 seeds failed because the healthy job's own load
  exceeded its log.

## The seeds that 0.2.0 failed

Seeds drift with every change, so each cause has a scripted test.

| Seeds at commit 3401ddb | Cause | Test |
|---|---|---|
| 80277405 | Status did not name repeated rounds. | `ProgressTest` |
| 80247203, 80526898, 80030363 | The files of a job without a watermark were never deleted. | `OrphanRemovalTest` |
| 80304249, 80512280 | The epoch window stayed large for a catalog that refuses chains. | `FairnessTest` |
| 80578670, 80593911 | A wrong check. A restore removed the watermark of a job without a saved epoch, and the check expected the job to continue. The job cannot tell that from a removed watermark, after which it would double rows. It now must stop. | `CatalogRestoreTest` |
| 80513651, 80599079 | A wrong check. It allowed no commit after a restore, but a request from before it can wait in the catalog and be pinned to the restored head. Now only such a request may add an epoch. | `CatalogRestoreTest` |

## The seeds that failed before 0.3.0

Of 980,000 seeds between 95,000,000 and 96,000,000 (26.3 billion events), at the commit "Test the expiry of a member limit", 22 failed.
The simulated grace period is a few seconds, and the default is 24 hours.

| Seeds | Failure | Cause |
|---|---|---|
| 95220685, 95915361, 95716647, 95633635 | A sweep deletes a dead-letter file that a request in flight, or the table, references | The copy of a rolled-back dead letter was named for its epoch, which the watermark already covered. A rollback stops deletion, but not while it is undone, and its repetition makes a held request applicable again. A copy is now named for its request's base. `DeadLetterRollbackTest` |
| 95346697, 95481920 | A sweep deletes a dead-letter file of a snapshot that the catalog hides | A table with one commit counted as showing its history, also after a restore to before that commit. It now deletes nothing until it has two snapshots. `DeadLetterRollbackTest` |
| 95641877 | A request adds a deleted manifest | A new tag took the name of a removed one, which ended the block of deletions. It was dropped, and the held restoration landed. See [below](#the-restoration-floor). `MaintenanceTest` |
| 95084741 | A sweep deletes a file of a restored reference | A wrong check. Another client's expiry had deleted the file's manifest during the restoration, so nobody could know or read the file. The check now follows only the manifests that existed when the reference was restored. |
| 95595938, 95130249 | Dead letters stay unpublished | A drain ended by a view from before a rollback of their table. It now loads that table first. `DeadLetterRollbackTest` |
| 95962459, 95529785 | The same | After a restore of the main table, the comparison of both chains stopped at a trimmed entry of the lost one. The entries up to that epoch which still exist are now published. `DeadLetterRollbackTest` |
| 95731018, 95409839, 95123670, 95177737, 95612766, 95133300, 95268573 | An orphan under a former `write.data.path` stays | See [file ownership](file-ownership.md). |
| 95212838, 95395770, 95919113 | P9: a slice is left out of 7 or 8 epochs | A wrong check. The first of those epochs held the record; they were in the table, but not yet recorded as committed. It now counts from the first record that the table lacks (`FairnessTest`). |

In a later run, seed 96118424 left a job without writers. Restored coordinator state granted a term again that a late message had already
announced, so the writer saw no change of owner and stayed in the round of the term before. A member now compares the term with that of its round.

The million seeds from 97,000,000, at commit 382f31cb, found these:

| Seed | Failure | Cause |
|---|---|---|
| 97027725 | P9: a new slice is left out of 8 epochs | Not fixed, and it needs no restore. In 16 s after the slice appeared, faults ended seven aligned rounds, each within 0.5 s. A round closes an epoch of the known slices at once, while the simulated source lists its slices every 400 ms, and the coordinator adds them only after that epoch is prepared. The first round that no fault ended added the slice after 0.3 s. |
| 97324613 | Orphans stay | A defect of the simulated store. After a restore, an adopted rewrite lacked its manifest of removed files, which another client's expiry had deleted. The real store checks that manifest, and the simulated one now does. |
| 97938832 | P9: a new slice is left out of 13 epochs | Not fixed. Restores of one backup of coordinator state, and resubmissions, kept removing the slice. Each time the job committed an epoch of its other slices, found the slice again, and was interrupted before the next close. Closing an epoch at once after new slices would probably avoid that, at the cost of more commits for a source that gains files continuously. |

## The restoration floor

| Option | Result |
|---|---|
| Keep the block of deletions until `main` has moved | A new committer compares only 8 versions, so it may not know of the held request. |
| Sweep only if the head is a grace period newer than the marker's | It depends on the committers' clocks. |
| A commit raises a floor, below which nothing is restored (chosen) | It needs no memory and no clock. Only data files and manifests wait for it. Manifest lists do not, or the garbage of each empty commit would cause another. |

The floor is a second guard behind three others, whose mutations it masked. Their tests now raise it first. *Wrong guess:* that a waiting
sweep can end after one pass interval. An idle table's commit takes up to 10 s, so short grace periods then skipped passes.

## Exemptions that hid limits

| The checks excused | Fix |
|---|---|
| Files of discarded rounds above the watermark of an idle dead-letter table | Once all dead letters are published, the main table's epoch settles them. |
| A backup within the grace period whose watermark's ledger entry was trimmed, as after a long pause | An entry stays until a marker, or a sample in memory, shows a later epoch committed a grace period ago. The age of the next entry does not prove that, because it can stay prepared. |
| The simulated store asked for a file check whenever a file was missing, which production cannot know. | `EpochVerifier` decides by the epoch's age. |

## One encoder of requests

The simulation had its own copy of the rules for a request's assertions, dead letters and rewrites, so no seed could fail without the product's assertion of the schema id.
Running the Iceberg builder in it was not tried: it needs Avro manifests and JSON metadata for every commit, and draws its own random ids.
`IntentEncoder` and `SnapshotChain` now decide for both, and each store implements `RequestFormat`. Summaries, the lineage and the table's source time remain in the Iceberg format alone, where the tests of `table` cover them.

## What the checks do not expect

| Case | Reason |
|---|---|
| Deletions and table requests while a table stays rolled back; deletions while the catalog hides its history | They are unsafe then. |
| That a rolled-back dead letter is published again once its ledger entry or staged file has passed its retention | Nothing else has the row. |
| The deletion of the manifest lists and metadata files that a further commit to an idle dead-letter table could add | A request can still add them, and a commit that fenced it could leave others. They have no rows. |
| A restore to a backup that lacks a file, or the ledger entry of a dead letter that it has not published | Another client's expiry, or the retention, has made that backup unusable. The deletion check covers the grace period. |
| That a call which was built before a restore has no effect after it | The catalog can hold it, and it is pinned to the restored head. Seed 96023869 applied a table request again whose effect the restore had removed. |
| That deletion stops sooner than 14 s after a rollback, or a change of `gc.enabled` or of the owner | A view can be 10 s old, and a replica 4 s behind. |
| That expiry spares a reference which is newer than the request's base | No requirement can assert that. It is restored instead. |
| That the files of a manifest stay which another client has deleted | Their names are lost with it. |
| Expiry in a catalog without tags or without the removal of snapshots | It would leave a gap, or is impossible. |
| The deletion of metadata files from before the first commit | They are another client's. |
| A known outcome for a table request that later ones have evicted | The table keeps a bounded number. |
| That an epoch survives the deletion of a file that is under 5 s old, or whose request is built | No check can follow a sent request. Checking younger files would add requests to every epoch. |
