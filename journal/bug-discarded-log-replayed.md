# A restart replayed discarded records

With [logs in memory first](memory-first-log.md), every file was deleted in the background, on the thread that spills all logs.
That is safe for saved records, and for those that a rewind drops, because the next start makes the same checks again. It is not safe for
`Writer.discardUnsavedRecords`: only the source knew that those records had changed. The writer joined again and saved part of the new
content while the deletion waited behind other logs' spills. After a kill, the old file continued that slice, and without fingerprints
its stale records would have reached the table.

A review of the callers of `deleteSegments` found it, and `LogSpillerTest.discardedRecordsAreNotReplayedAfterAKill` reproduced the replay. It was in no release.

A discard now deletes the files before the writer's next log operation. A marker file that invalidates older segments would need a write to
the same disk, so it would wait just as long. A log without files does no I/O.
