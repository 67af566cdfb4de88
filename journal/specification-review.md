# Specification review

A model that wrote none of the code read the table layer, compaction, storage, staging, the sources, the writer and the
coordinator's state machines, and looked for loss, duplicates, wrong answers and stalls. Iceberg's snapshot expiry was
compared with the source of 1.9.2 and 1.12.0. The other assumptions about Iceberg, S3 and Kafka were checked by reading
our code only, and the Raft member only for its record size limit. Unless noted, each test below failed before its fix.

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

A catalog that refuses the tag gets requests without it, and a warning is logged.

### A recreated dead-letter table

Stopping the job was the alternative. It needs a load of the second table on the commit path, or else loses the dead
letters of the epochs before the drop is noticed. A successor of a *renamed* table can share its location and file names,
so orphan removal in a dead-letter table spares the staged files from before its first commit, plus 15 minutes for clock
skew.

## Not changed

- An unexpected error of a shared Kafka consumer, such as a corrupt batch, stops every job on that consumer. They resume.
- A job cannot skip offsets that Kafka's retention has deleted; a job under a new name reads the retained rows again.
- Slice names and identities must fit one log record, or the job waits without naming the cause. 20,000 files with names
  of over about 150 bytes reach that limit.
- A tag that is created on a snapshot while a request that expires it is in flight is lost. No REST requirement prevents it.
- Readers order UUIDs differently, so the manifest summaries of an identity partition on a `uuid` are right for Iceberg's Java
  library only, as those of its own writer are.
- A writer is trusted for the content and the existence of the files that it reports.

## The corrected fault tests

| Test | Assessment |
|---|---|
| `writerWithAFullLogGainsASlice`, `tenMinuteCatalogOutageLeavesLogsBoundedAndFewEpochsToCommit` | Too weak: they examined the largest log only, which may be a leaver's. Now every log must have refused a record and accept none, and in the first test every slice must advance. |
| `pausedOwnerIsReplacedAndWokenAndItsSuccessorDies` | Too weak: in none of its 150 steps did the woken owner call the catalog, which is the reported failure. `ownerThatIsPausedWithAPreparedEpochSendsItAfterItWasReplaced` adds that, and asserts it. |
| `preparedRecordIsStillInFlightWhenARoundOpens` | As strict as needed. The rejection that it asserts comes only from a PREPARED record here, and each Align is checked against the table. |

`writersKeepRetryingWhileRecoveryIsPausedAtEachStep` sent no Join during the last 7 s of its pause, in any step.
`joinsThatAreRepeatedDuringAPausedRecoveryLeaveOneSessionEach` adds that. Every other reported failure case has a named
test in the simulation, `table`, `sources/runtime`, `writer` or `coordinator`.
