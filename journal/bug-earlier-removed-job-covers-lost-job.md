# An earlier job hid the records of a lost one

**Found by** the model that fixed [removed watermarks](bug-removed-watermark-and-lost-offsets.md), as a limit, and confirmed by a unit test.

**Symptom.** A job's watermark was removed, and a job under another name read the same offsets again. A restore removed the second job. `start_from: latest` then skipped its records, and `audit` passed.

**Cause.** `epochsink.registered-jobs` orders the jobs, and the restore had taken the lost job out of it. So every removed job counted as its successor.

**Fix.** A job's activation record lists the jobs whose watermarks were removed by then. These cover none of its offsets.

| Option | Why not |
|---|---|
| Store the job's index in the property | A job from after the restore can get the same index. |
| Compare the records' modification times | A copy of the bucket changes them. |
| Count every removed job as earlier | A true successor would be ignored, and the proposed offsets would double its rows. |

**Test.** `LostOffsetReaderTest.earlierRemovedJobDoesNotCoverTheRecordsThatALostJobHasReadAgain` failed before the fix.

**Cost.** About 11 bytes in an activation record for each removed watermark of the table.

## Still open

Both have expected failures.

| Case | What stands in the way |
|---|---|
| The lost job was submitted under 0.5.0 | Its record has no such list. If the removed job instead ran after the restore, the table has the same rows and properties, and storage the same records. |
| A restore to before the table's creation | The catalog then lacks the table, as after a drop, and storage has the same objects. To hold the new table's times for the earlier table's jobs would stop the billing of every table that is created again. |

These pairs were compared by reading, and not on real processes.
