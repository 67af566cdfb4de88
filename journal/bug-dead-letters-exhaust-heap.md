# Dead letters and deleted jobs exhausted the heap

**Found by** model testers of 0.5.0, at default heaps. A failover carried each cause to the next node.

| How it showed | Cause | Fix |
|---|---|---|
| Coordinators exited after 13 million replayed JSON Lines records. | The count of open dead letters loaded every replayed offset of every job, after each batch. A byte offset is a range of its own, and a `TreeRangeSet` takes 144 bytes for it. | The ledger keeps only each batch's header. Offsets are read only if another client has deleted rows. |
| The command exited after 3 million. | The same, and it built the set again after each batch. | Ranges are delta-encoded, and only new batches are added. |
| 120 tables that published after an outage ended every node. | Each table copied its rows with buffers of its own. | `DeadLetterBudget` belongs to the process. |
| Another client's commits to the dead-letter table started a build each, which nothing cancelled, and nothing was published. Refused commits uploaded 270 GB a day. | Copies were valid on one base only. | A table has one build at a time, and the end of a term cancels it. Copies have a lease, and the next request reuses them. |
| 150 running jobs exited beside six deleted ones of 15,000 files. | Each running job read and held the deleted jobs' slices. | They share one instance and one read. |
| By reading: each table cached 100,000 ledger entries, and each request walked its jobs' whole backlog, so 60 jobs might never catch up after an outage of 28 minutes. | The links between epochs point backwards, and a request needs the oldest. | The cache belongs to the process. The ledger's skip references lead to the start of the backlog, and only that is walked. |

`BlockingCalls` now also interrupts a call that has timed out, and fails a call that throws an `Error`. Loads and the migration of job records are exempt from the interruption:
they keep no progress, so one that needs over two minutes would never end.

**Measured.** A million byte offsets take 2.7 bytes of heap each instead of 144. Eight jobs replayed 17.6 million records, with a peak RSS of 757 MB in a coordinator.
Beside a client that commits every 0.3 s, a coordinator on one core published 300,000 dead letters in 19 s, with a peak RSS of 496 MB.

**Options, compared by reasoning.**

| Option | Assessment |
|---|---|
| Roaring bitmaps for the offsets | 2 bytes for a dense record, but a container for each 64 KiB of a file, so about 60 bytes for a sparse one. |
| Read each batch's offsets on demand, with an LRU cache | Linear while the table is in offset order. After another engine's sort, each row would take a download. |
| **Delta encoding, and one pass for each hash partition of the offsets** | The heap is constant. The scans grow with the square of the count, from 8 to 10 million records for a pass. |
| Reserve a copy's memory by the size of its staged files | A file of 3 KB can hold a compressible record of 4 MB. A copy instead starts with a small permit, and takes a large one once a footer or its buffer needs it. |
| One kind of permit | Three backlogs, or three tables whose storage hangs, would delay every other table's dead letters. |
| Cancel a build when another client commits | It bounds the heap, but a backlog would still never be published. |
| Give copies the names of rewrites | It changes the documented prefix. A marker in the file's name instead tells a lease from the sequence number that 0.5.0 puts there. |

**Tests.** `ReplayedOffsetsTest`, `ChangedDeadLetterTableTest.deletedCountDoesNotDependOnTheBudget`, `DeadLetterCopiesTest`, `StagedDeadLettersTest.commitsOfAnotherClientStartNoFurtherCopy`,
`SavedPositionsTest` and `BlockingCallsTest`.

**Costs.** A node copies three large backlogs at once, and others wait, also while the storage of those three hangs until its timeouts. Abandoned copies stay until their lease is revoked.
A committer of 0.5.0 deletes them only after 1,000 further commits. After a rollback of the dead-letter table, copies depend on its head, so another client's frequent commits still delay those.

**Still open.** A process holds the slices of a table's deleted jobs once, but without a limit, until their watermarks are removed. To compare each new file against storage instead would
read every deleted job's ledger entry for each file. An index of hashes would be smaller, and was not built.
