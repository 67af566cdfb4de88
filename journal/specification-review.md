# Specification review

Two reviews, each by a model that wrote none of the code. The first read the table layer, compaction, storage, staging, the
sources, the writer and the coordinator's state machines for loss, duplicates, wrong answers and stalls. The
[second](#comparison-with-iceberg) compared the table layer and the Parquet writer with Iceberg's specifications and source.
[upstream-review.md](upstream-review.md) does that for S3, Kafka and Ratis. Unless noted, each test below failed before its fix.

## Findings

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **Another client's `expireSnapshots()` deletes live data files** | [Gaps in the ancestry](#gaps-in-the-ancestry) | The tag `epochsink-history-guard` | `ExpiryTest.externalExpiryOfIceberg19KeepsLiveFilesOfSnapshotsBeforeAGap` |
| **The source-time watermark passes unread records** | A confirmation of a slice's end was valid for the whole idle timeout. Five minutes into a broker outage a busy partition was idle for some seconds, and the watermark never moves back. | It is valid for 10 s | `WriterLogTest.sliceWhoseSourceBecomesUnreachableNeverCountsAsIdle` |
| **A job stalls while another client commits to a branch** | Sequence numbers are table-wide, so such a commit invalidates a request and leaves `main` alone. The same request was resent for 5 s. At one such commit per 1.1 s, 3 epochs were saved in 110 simulated seconds. | Build a retry again (67 epochs), and a hedge too if the view has changed (over 75) | `StoreFailureTest.commitsGoOnWhileAnotherClientCommitsToABranchEverySecond` |
| **Saved bad records reach no table** | After the dead-letter table was dropped, publication failed for ever while the job went on | The next dead letter creates it again from the ledger | `DeadLetterTest.droppedDeadLetterTableIsCreatedAgainFromTheLedger` |
| **A JSON Lines file is read twice** | A link such as `latest.jsonl` was a second slice. So was the new name of a rotated file. | Ignore links within the directory; add no slice while a known file is replaced | `JsonlSourceTest.readsAFileOnceAlthoughALinkInTheDirectoryNamesItToo`, `addsNoSliceForARotatedFileButAddsOneForACopy` |
| One malformed report breaks all readers of a table | Bounds and split offsets were copied into the manifest unchecked | That job stops and names the file | `EpochManifestEncoderTest.refusesFileDescriptionThatWouldBreakScans` |
| Reported dead letters vanish under `on_bad_record: fail` | They were counted, and listed in no manifest | The report is refused | `JobCoordinatorTest.deadLettersAreRefusedIfTheJobHasNoTableForThem` |
| Filtered scans fail | Another client's absent partition summaries were copied as an empty list | They stay absent | `CommitTest.keepsExternalManifestWithoutPartitionSummariesReadable` |
| One request removes a history of any length | The catalog's work is quadratic in it (read, not measured) | At most 256 removals | `ExpiryTest.longHistoryIsExpiredOverSeveralRequests` |
| A blocked listener makes memory grow | The callback queue had no limit | At 1,024 the writer gives up its round until they have run | `MembershipTest.writerWhoseListenerBlocksQueuesBoundedCallbacksAndRejoinsAfterwards` |
| `Payload.ofJson(String)` stores `?` | `String.getBytes` replaces an unpaired surrogate | A bad record | `PayloadTest` |
| A last line with `NaN` and no newline is never read | The check for a complete object was stricter than the decoder | The same syntax | `JsonlSourceTest.readsALastLineWithNaNAndWithoutATerminator` |
| Writers would fail every epoch, with no cause in the status (read; the tests came with the fix) | A Parquet property such as `1MB`, or an event time column inside a list | Refused at submission, and stops a running job | `TableDefinitionTest` |

`WriterClientSecurityTest` adds the missing test of the writer client with mutual TLS. It found nothing.

### Gaps in the ancestry

Our expiry keeps the sparse history and other clients' snapshots, and removes the snapshots between them. Up to 1.9,
Iceberg's `RemoveSnapshots` uses `IncrementalFileCleanup` whenever the table has one reference. That takes an expiring
snapshot which it cannot reach from `main` for rolled back, and deletes the files that it added, if their manifest has
since been merged. An `INSERT` by another engine and a later routine expiry by it are enough. Iceberg 1.12 checks for such
snapshots first. The test runs Iceberg 1.12's cleanup classes, chosen by the rule of 1.9.

| Option | Result |
|---|---|
| Expire only a prefix | It removes other clients' snapshots within minutes, or stops at the first of them |
| Merge no manifest of an older snapshot | Other clients' own merges still do |
| A second reference, so that old clients choose `ReachableFileCleanup` | Chosen. The tag moves once per retention window, and retains no additional snapshot. |

### A recreated dead-letter table

Stopping the job was the alternative. It needs a load of the second table on the commit path, or else loses the dead
letters of the epochs before the drop is noticed. A successor of a *renamed* table can share its location and file names,
so orphan removal in a dead-letter table spares the staged files from before its first commit, plus 15 minutes for clock
skew.

## Comparison with Iceberg

The sources were the Java library 1.12.0, `format/spec.md` and `open-api/rest-catalog-open-api.yaml` at Iceberg's commit
7f879b1, and PyIceberg 0.11.1. No catalog product was run: the tests use the simulator, which applies requests with Iceberg's own
code, the JDBC catalog, and a small HTTP server for OAuth.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **Readers with unsigned order skip manifests of a table that is partitioned by a `uuid`** | [Signed bounds](#uuid-order) | No summaries for a range of UUIDs | `UuidPartitionTest`; `test_opens_the_manifest_of_every_uuid_partition` came with the fix |
| **Another client's expiry deletes live files if the catalog refuses the guard tag** | We left gaps anyway, with a warning | [No gap without the tag](#expiry-without-the-guard-tag) | `ExpiryTest.catalogThatRefusesTheTagGetsNoGap`, `catalogThatKeepsRefusingTheTagGetsBoundedHistory` |
| **A new tag or branch vanishes** | [It raced with our expiry](#references-that-expiry-removes) | It is restored | `ReferenceTest` |
| **Orphan removal deletes the current `metadata.json` of a renamed table** | Its successor can have the same directory, and the files were chosen by version number and age | The file must hold our table's UUID | `CleanupTest.keepsTheMetadataOfARenamedTableAtTheSameLocation` |
| **Snapshots expire although the job file retains them** | `table_properties` were ignored for an existing table | It gets the maintenance settings that it lacks | `TableEvolutionTest.retentionInTheJobAppliesToAnExistingTableUnlessThatSetsItsOwn` |
| A job overlooks lost epochs after `main` is replaced by a branch | Another client's snapshot was taken to descend from all of ours with lower sequence numbers, which a branch's does not | Follow the parents while they exist | `CommitTest.replacingMainByABranchThatForkedEarlierIsARollback` |
| Every job stalls until its coordinator restarts | `OAuth2Util.AuthSession` schedules no further refresh after one that fails | Connect again after 401 or 419 | `RestAuthenticationTest.expiredTokenIsReplaced` |
| Commits are refused | The `token` in a load's `config` was ignored | It is used for that table's commits | `RestAuthenticationTest.commitUsesTheTokenThatTheLoadReturned` |
| Ingestion stalls at the first expiry or tag | A refusal of `remove-snapshots` had no fallback, and 403 and 406 did not count as refusals | Send the request without that update, and try again each minute | `ExpiryTest.catalogThatRefusesAnOptionalUpdateStillGetsEpochs` |
| Unrelated server errors turn off chained rewrites for up to 17 hours (read; no test) | The backoff never started over | It does after 10 minutes without a refusal | |

### UUID order

Java compares two signed longs, and PyIceberg compares bytes. The specification names no order.

| Option | Result |
|---|---|
| Absent bounds | Wrong: the specification and both readers take them for "all values are null" |
| Bounds that hold in both orders | None exist once the first bit differs, which is the usual case for two random UUIDs |
| No summaries for the manifest | Chosen. Both readers then open it. Its other partition fields lose manifest pruning too. |

The rule is applied to each manifest list that we write, so it also corrects manifests into which another client merged our files.

An end-to-end scan with PyIceberg 0.11.1 still found nothing. Its manifest evaluator now passes, but it decodes a partition value to
a `UUID` and compares that with a literal of bytes. Only an Avro type without the logical type that the specification requires would
avoid that, so the manual names the limit.

### Expiry without the guard tag

The tag is created first, and a gap is left only on a base that has it, so a catalog that accepts the update and drops it is
covered too. Until then only a prefix of the ancestry expires. That stops at another client's snapshot or at the sparse history,
and the metadata would grow by 78 MB a day. So after 1,200 commits without the tag the sparse history expires as well. The delay
keeps a transient error from costing a table its history. The first version also expired other clients' snapshots then, which
bounds the metadata but deletes history that is not ours. Now they stop the prefix, as a user's reference does, and the warning
says so.

### References that expiry removes

`TableMetadata.Builder.removeSnapshots` drops every reference to a removed snapshot. `assert-ref-snapshot-id` needs a name, so
no request can exclude an unknown one, and Iceberg's own expiry through a REST catalog has the same race. Announcing an expiry
first does not help, since other clients would not read the announcement.

Our requests never remove a reference on purpose, so one that is in a metadata version and not in the next, which we committed,
was lost. Most versions were loaded anyway; the others are read from storage in the background. `add-snapshot` refuses an old
sequence number, so the reference gets a copy of the snapshot, with the same manifests. The original id was not reused: old
clients' incremental cleanup would take the copy for the snapshot that added its files. The grace period keeps the files.

### Corrections from Spark

`MergingSnapshotProducer.validationHistory` fails unless the ancestry reaches the statement's first snapshot, so a statement that
outlasts the retention fails and changes nothing (`ExpiryTest.correctionThatOutlastsTheConsecutiveSnapshotsFailsAndChangesNothing`,
with the validations of a copy-on-write `UPDATE`; it passed before too).

The default stays. A longer retention costs 0.9 KB a snapshot in every commit and load, and would not make a long statement land:
under serializable isolation each attempt reads the manifest list of every snapshot since the statement began, one after another, and
then needs a `main` that has not moved. At 20 ms a read, 50 snapshots take longer than an epoch (arithmetic, not measured).
Pausing the table's jobs works for any duration, and is what the manual says (`test_spark.py` lands an `UPDATE` that way).

### Compared, with no mismatch

| Topic | Finding |
|---|---|
| Format versions | 1 and 3 are refused, so row lineage and deletion vectors do not arise. A request in flight during an upgrade to 3 is refused by the catalog, and a table upgraded from 1 keeps sequence number 0 through a merge (`TableEvolutionTest`). |
| Manifests, lists, sequence numbers | Required fields, inheritance, and explicit numbers on existing and deleted entries. A dropped source column of an old spec does not stop compaction (`TableEvolutionTest`). |
| Statistics, transforms | NaN is counted and left out of bounds, -0.0 sorts first, truncated upper bounds are incremented. Transforms are Iceberg's, except the arithmetic for non-negative hours and days. |
| Delete files | Equality deletes apply to a strictly lower data sequence number, and position deletes to an equal one too. |
| Readers across a gap | Incremental scans and time travel by timestamp fail; they skip nothing (`ExpiryTest.incrementalScanAndTimeTravelFailAcrossAGap`). |
| Retries | The HTTP client resends a POST after 429, and after 503 with `Retry-After`. A pinned request is applied once at most. |
| `Idempotency-Key` | Optional, and not sent: the outcome is read from the table, and a key would turn on more of the client's own retries. |
| Loads | All snapshots are loaded, because expiry needs them, so `snapshots=refs` is not used. `If-None-Match` is sent. No call that we make is paged. |

## Not changed

- A writer is trusted for the content and the existence of the files that it reports.
- Vended credentials and remote signing are not used. Writers never call the catalog, and need storage credentials of their own.
- A lost reference is not restored if the catalog keeps no earlier metadata files, if more than 8 versions pass between two
  committers, or if no job of the table runs within the grace period.
- If another client removes a partition spec while a request with the first files of that spec is in flight, the request lands.
  No requirement asserts that an old spec exists, and Iceberg's own append has the same race.

## The corrected fault tests

| Test | Assessment |
|---|---|
| `writerWithAFullLogGainsASlice`, `tenMinuteCatalogOutageLeavesLogsBoundedAndFewEpochsToCommit` | Too weak: they examined the largest log only, which may be a leaver's. Now every log must have refused a record and accept none, and in the first test every slice must advance. |
| `pausedOwnerIsReplacedAndWokenAndItsSuccessorDies` | Too weak: in none of its 150 steps did the woken owner call the catalog, which is the reported failure. `ownerThatIsPausedWithAPreparedEpochSendsItAfterItWasReplaced` adds that, and asserts it. |
| `preparedRecordIsStillInFlightWhenARoundOpens` | As strict as needed. The rejection that it asserts comes only from a PREPARED record here, and each Align is checked against the table. |

`writersKeepRetryingWhileRecoveryIsPausedAtEachStep` sent no Join during the last 7 s of its pause, in any step.
`joinsThatAreRepeatedDuringAPausedRecoveryLeaveOneSessionEach` adds that. Every other reported failure case has a named
test in the simulation, `table`, `sources/runtime`, `writer` or `coordinator`.
