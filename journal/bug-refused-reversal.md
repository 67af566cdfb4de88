# A rewrite with a missing output was not reversed after other clients' changes

**Found by** model testers of [the reversal](bug-lost-rewrite-output.md).

**How it showed.** Scans kept failing if, before the reversal, another client had deleted rows of any output by position, replaced an output manifest, or
[dropped a delete file](bug-reversal-restores-deleted-rows.md) that the rewrite had applied.

**Cause.** The reversal exchanged whole manifests, for the whole snapshot.

**Fix.** If that is refused, `PartitionReversal` exchanges single files, and only in the partitions that lack an output. It finds the outputs in any manifest by their file sequence number.
It restores the files that the rewrite removed there, and the dropped delete files that name their rows, with their sequence numbers. The rewrite's own manifests tell which
files it removed, so its snapshot is now retained too. The head cannot tell: a file that the rewrite kept, and another client deleted, would return.

| Option | Verdict |
|---|---|
| Replace the first reversal altogether | It must stay for a missing manifest, which this one cannot read. |
| Reverse only the group of the missing file | No stored record maps an output to its inputs. Only the partition is certain. |
| Translate a position delete to the inputs | A sorted output keeps no positions. Matching rows by value would need a scan and a new delete file in the committer. Not built. |

**Tests.** `CompactionDeletesTest.rowsOfALostOutputReturnAfterADeleteInAnotherPartition` and `reversalOfAPurgeRestoresTheDeleteFileThatAnotherClientDropped`. They replace two tests that
asserted the refusal, and an expected failure. The simulation has no partial reversal.

**Still open.** A position delete, or the removal of an output, in the partition of the missing file, which in an unpartitioned table is any:
`rowsOfALostOutputReturnAfterAPositionDeleteInItsPartition`. So is a refusal for a spec whose source column was dropped.
