# A deleted job's damaged record kept a new job from starting

**Found by** a model tester. One record of a deleted file job lost its last 10 bytes. A new Kafka job of the table, which started above offset 0, then saved nothing.

**Cause.** Before a slice starts above offset 0, the job reads all job records, to find offsets that a restore of the catalog has removed. One unreadable record failed that search.

**Fix.** A record's key has its generation and the hash of its content. For an unreadable record, the search builds what the table implies: the job's activation, and its deletion at the watermark's position. A candidate with
the same key is the stored record, so this assumes nothing about restores. A record with a position that the table has lost matches no candidate, and the job still waits.

| Option | Why not |
|---|---|
| Skip the record, and read its job's ledger | After a restore, orphan removal deletes the uncommitted entries, so the record can be [the only proof](bug-deleted-job-stalls-table.md) of lost offsets. |
| Skip the records of jobs with another source type | It covers only tables with two kinds of source. |

**A wrong guess.** An [earlier entry](bug-damaged-record-removes-table-times.md) says that a record's generation and position cannot be known. The key has the first, and verifies a guess of the second.

**Tests.** `LostOffsetReaderTest.damagedRecordOfADeletedJobDelaysNoSliceOfAnotherTopic` was an expected failure, and now damages each of the two records. `damagedRecordIsNotDerivedFromARestoredWatermark` guards the wait.
The tester's case passes.

**Cost.** One read of a ledger entry for each unreadable record that is not an activation.

**What remains.** No candidate matches a record of a job without a watermark, of a migration, of a deletion that a later epoch has followed, or of an activation after a watermark's removal.
The committer's read for the table's times derives nothing.
