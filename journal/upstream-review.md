# Kafka, S3 and Ratis against their sources

A model that wrote none of this code compared it with the following. Nothing ran against Amazon S3 itself.

| System | Read |
|---|---|
| Kafka | The sources of kafka-clients 4.4.0: `ClassicKafkaConsumer`, `FetchCollector`, `CompletedFetch`, `SubscriptionState`, `OffsetFetcher`, `PositionsValidator`. Brokers were tested, not read. |
| S3 | botocore's service model (commit 0e6e2404b), the Java SDK's `ExceptionTranslationInterceptor`, and the properties of iceberg-aws 1.12.0 and PyIceberg |
| Ratis | The sources of 3.3.1: all configuration defaults, `SegmentedRaftLog` and its worker, `LogSegment`, `SnapshotManager`, `SnapshotInstallationHandler`, `StateMachineUpdater`, `SimpleStateMachineStorage`, the pause handler |

## Findings

Each test failed on the code before its fix, unless it is marked (new), which means that it calls new code.
[The Kafka journal](kafka-source.md) has the alternatives.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **Records after a Kafka truncation are skipped silently** | `seek(offset)` disables the leader epoch check | Seek with the epoch, and mirror it to the group | `KafkaReplicationTest`: three brokers, a clean and an unclean election |
| **The source-time watermark passes unread records** | A partition at its last stable offset counted as caught up, although an open transaction hid records | Compare with the high watermark | `KafkaSourceTest.partitionIsNotCaughtUpWhileAnOpenTransactionHidesRecords` |
| **A web page counts as a stored object** | Any status 200 acknowledged a PUT, in the SDK too | A body without an ETag is an error | `S3ResponsesTest.pageWithStatus200IsNoAcknowledgement` |
| **Files are deleted despite `s3.delete-enabled=false`**; objects lack the configured key or tags; another identity is used | These properties were ignored, among them remote signing, which the manual called refused | Refused at start | `CatalogOptionsTest` |
| A corrupt batch stops all jobs of a consumer, or blocks them for ever | Errors carry no partition, and `CorruptRecordException` is a `RetriableException` | Halve the consumer's topics until one is left | `KafkaSourceTest.corruptBatchStopsOnlyItsOwnJob` |
| A job cannot pass offsets that retention has deleted | | `on_lost_offsets: bad_record` | `PackageIT.continuesAfterLostKafkaOffsetsWithoutDuplicates` (new) |
| A job with a long slice list waits without a cause | The list exceeded a Raft entry; so could several adoptions together | A limit of 3 MB that stops the job; adoptions take several records | `JobCoordinatorTest.slicesThatExceedOneLogRecordStopTheJobWithTheirSize`, `CommitContextTest` (new) |
| A power loss after a snapshot's installation can leave neither snapshot nor log | Ratis does not sync a received snapshot | Sync it before it is published | `ReplicationTest.logIsPurgedAndAnEmptyNodeRecoversFromASnapshot`, with the JVM's `FileForce` events |
| A node whose snapshot is missing starts, applies no entry, spins and cannot be closed | Ratis checks no gap before the log | The start fails and names the segment | The same |
| A restored node never takes a snapshot (found by the outside check) | Ratis creates the directory only when it formats | Create it at start | `RestartTest.backupWithoutTheEmptySnapshotDirectoryTakesSnapshots` |
| SDK uploads fail on a bucket with Object Lock (read) | They had no checksum | `Content-MD5` | `S3ResponsesTest` |
| Unclear errors, or none | 403 for a missing object without `s3:ListBucket`; a bucket in another region; a directory bucket | A hint; `s3.cross-region-access-enabled`; a refusal | `S3ResponsesTest` |
| One dead address of the S3 host fails every attempt, and a busy connection never follows DNS (read) | Only the first address was used | The next address after a failure; a connection lifetime. Made with [the non-blocking client](epoch-close.md). | |
| A recreated topic goes unnoticed on brokers without topic ids; a failed copy of a stopped job's offsets is not repeated; `check.crcs=false` is obeyed | | A refusal; a retry; an override | `KafkaSourceTest` and `KafkaOffsetsTest`, added later |

## Assumptions that held

| System | Assumption |
|---|---|
| Kafka | `nextOffsets` passes markers and aborted batches. A batch larger than a fetch is returned. Removing a partition from the assignment drops its buffer. A clean leader change loses and repeats nothing. |
| S3 | Listing and deletion page at 1,000 keys. A per-key error of a deletion, an error in a 200 response to a completion, and a truncated listing all raise errors, and a failed upload is aborted. A 403 is never taken for a missing object. Parts have at least 5 MiB, so 10,000 hold 48 GiB. |
| S3 | The direct path signs each attempt with the session token, verifies the host name, repeats a request on a connection that the server has closed, and backs off after 503. Clock skew and redirects fall to the SDK. A PUT that lands after its file's deletion leaves an orphan, which a later sweep removes. |
| Ratis | `unsafe-flush` and `async-flush` are off, and pre-vote is on. The read index, the lease and the retry cache are not used: a read appends an entry, and every record is idempotent. An entry of 4,000,000 bytes fits the appender's and the write buffer. Adding one voter at a time passes the majority check. |
| Ratis | `leader.step-down.wait-time` is also the process pause after which a leader steps down, so 400 ms. By then a follower has begun an election anyway. |

## Not changed

- Ratis syncs no directory after a rename or a new segment. The vote gate covers what a node loses that way, and the table what a
  single node loses.
- A single node does not start with a torn log tail, because it cannot tell that from the corruption of a committed entry.
