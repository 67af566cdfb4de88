# An epoch whose file was deleted in flight lost its rows, or left the table unreadable

**Found by** model testers, and left open by [the first fixes](bug-committed-file-is-missing.md).

Another engine's orphan removal sees a staged file as an orphan until its commit, and no request can assert a file. That had three effects.

| The file is deleted | Effect | Fix |
|---|---|---|
| Before the commit of a young epoch | The epoch counted as saved, unchecked. | `CommittedFileCheck` checks every epoch. Its estimate of a "usual" commit is deleted. |
| While the catalog holds the request | The job stopped, and scans failed until an operator repaired the table. | `EpochBackups` copies the files of an epoch that has waited for 5 s to an unlinked temporary file. The check stores missing ones again, and the head's manifest list. |
| After the check, by a removal that listed it before the commit | Saved rows were lost. An outage longer than the age limit sufficed. | An epoch or a rewrite that has waited for an hour is written again. So no file that is committed can be on the list of a removal with a limit of a day. |

The third is the only one that engines reach with their default limits. It had been called undecidable, because no check can close that window. But the committer
chooses how old the files are that it commits. At most one epoch of a job expires in an hour, since its time comes from another node's clock.

## How to repair the table

| Option | Verdict |
|---|---|
| Store the same bytes at the same location | Chosen. It repairs every snapshot, and changes no format and no promise. |
| Remove the epoch, move the watermark back, and stage it again | Not built. Its number is committed twice, its dead letters may be published already, and the source time moves back. |
| Remove its files, and read its ranges again in the next epoch | Not built. The ledger's ranges overlap, and an incremental reader that has read the surviving files gets their rows twice. |
| Writers keep each file until it is saved | Not built. It costs memory for every epoch, and needs a message in the writer protocol. It would also cover a paused committer. |
| Keep the backup below the ledger | Not built. It would survive a failover, but puts rows where the table's encryption and erasure do not apply. |
| Refresh the files' modification times | It does not help once a removal has listed them. |

## The cost of checking every epoch

`bench steady --duration 45s --set warmup=15s --store-directory /dev/shm`, on 4 pinned cores of a machine with a load average of 40 to 80. An epoch has 8 files, and a
read takes 20 ms at the median and 100 ms at p99. Each cell is one run of about 30 epochs, so only the direction is reliable.

| Seed | Freshness p50 / p99 before, ms | Manifest, then `HEAD`s | With `EpochFileProbe` |
|---|---|---|---|
| 811 | 1,028 / 1,748 | 1,149 / 2,128 | |
| 812 | 1,109 / 2,269 | 1,484 / 2,644 | 1,235 / 2,306 |
| 813 | 1,258 / 2,761 | | 1,474 / 2,841 |

Reads rose from 6 to 9 a second to 18 or 19, and the price of requests from $8.81 to $9.17 a day with seed 813. `EpochFileProbe` reads the manifest during the commit, so
one round trip of parallel `HEAD`s follows it. Its bounded pool also keeps a table of 1,000 jobs from starting thousands of threads after each commit.
Rows become visible no later for it, except that a job with a table of its own closes its next epoch only after "saved". The fleet was not measured.

`shared-table` with seed 812 saturates those 4 cores, and the two builds also differed by other fixes. Freshness was 2,022 / 4,809 ms before and 2,456 / 5,722 ms after, with 139 and 288 reads a second,
and 1.84 and 2.08 coordinator cores. A first run after the change aligned its jobs only after 47 s instead of 17 to 19 s, and had 11,395 / 23,167 ms. Its logs were not kept, so the cause is unknown.

The check of young epochs helps only against an age limit of about a second, and such a removal can still delete just after the check. It was kept because
rows are then lost only if a file is deleted while the table references it.

## Tests

`EpochVerifierTest.youngEpochIsCheckedAfterItsCommit` and `epochOfAnHourAgoIsDiscardedButItsSuccessorIsNotDespiteAWrongClock`, the simulation's
`MaintenanceTest.filesOfAnHourAgoAreNotCommitted`, `EpochBackupTest`, and `test_deleted_file_of_a_delayed_request_is_restored`. The process tests of the stop now pause the
committer, so that it has no backup. The simulation models no backup.

**Still open.** There is no backup of a file that is deleted within about 5 s, while the committer is paused or replaced, or beyond 1 GiB on a node. The job then stops
with the epoch unsaved, and scans fail: `test_table_stays_readable_if_a_staged_file_is_deleted_during_its_commit`.

## Bugs in this fix

| Found by | Bug | Fix and test |
|---|---|---|
| CI, in ten tests of stored data | The hour's expiry discarded the prepared epoch of a stopped cluster, whose source may no longer have the records. | Only an epoch of a running round expires, since its writers have their logs. `epochOfAnHourAgoIsCommittedIfNoWriterHasItsRecords`. After an outage that ended the round, a removal that listed the files before the commit can still delete them after the check. |
| A tester (a model), by reading | A hung `HEAD` stopped saving for 80 s without naming storage. | Status names it after 2 s. `hungCheckOfCommittedFilesNamesStorage` |
| The same | Only the head's manifest list was restored. | All that the committer has built are. `manifestListBelowTheHeadIsRestored` |

## The cost on a quiet machine

Commits b348c6ac and 9593251f alternated on 32 cores, with 70 s of load, seeds 921 to 923, and the three scenarios side by side. The second also has other fixes. No run had a violation.

| Scenario | Build | Freshness p50, ms | p99 | Coordinator cores | Reads a second |
|---|---|---|---|---|---|
| `steady` | Before | 844, 872, 877 | 1,455, 1,477, 1,494 | 0.44, 0.39, 0.40 | 12 |
| | After | 908, 955, 936 | 1,493, 1,601, 1,545 | 0.42, 0.40, 0.43 | 22 |
| `shared-table` | Before | 916, 910, 943 | 1,567, 1,600, 1,735 | 1.35, 1.29, 1.29 | 125 to 133 |
| | After | 956, 967, 941 | 1,623, 1,620, 1,571 | 1.77, 1.73, 1.80 | 305 to 307 |
| `fleet-small-real` | Before | 1,017, 957, 1,004 | 1,717, 1,600, 1,744 | 1.56, 1.41, 1.45 | 247 to 267 |
| | After | 1,028, 1,012, 1,031 | 1,685, 1,685, 1,707 | 2.11, 1.97, 2.10 | 533 to 562 |

The first run of `fleet-small-real` had a simulator's p99 excess of 83 ms; the others' was under 40.
