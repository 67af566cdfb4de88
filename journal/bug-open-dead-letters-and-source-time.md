# An hour was complete although some of its records were dead letters

**Found by** a model in a trial of the manual's billing script. The hour's total lacked those records until they were replayed.

**Cause.** The source time counts rows. A dead letter has no event time: a truncated line gives the same dead letter whichever hour it came from. The count in `table status` belongs to no snapshot, so a check of it
before the script also missed a dead letter that was saved between the two.

| Option | Assessment |
|---|---|
| Hold the source time while a dead letter is open | One malformed line would stop the time for every reader, with no way to bill regardless. Not built. |
| Hold it at the event time of those dead letters that have a readable one | It is wrong for the others, and needs a new column of the dead-letter table. Not built. |
| Store the source's timestamp with each dead letter | Files have none, and Kafka's is not the event time. Not built. |
| Compute the count in SQL | The replayed offsets are in the ledger, and a published row follows its epoch. Not possible. |
| **Put the count into the snapshot that has the source time** | Chosen. The script reads both with the rows, and returns no row while the count is above its limit, 0. |

The count is the watermarks' dead letters, less the replayed ones, less the deleted ones that the committer's last scan has found for the same replays. Whatever is unknown counts as open. A replay's own snapshot
subtracts no deletion, because it can have read rows that were deleted since. If a scan lowers the count while no epoch is due, the committer adds an empty snapshot.

**Costs.** About 40 bytes in each such summary. A script that was copied from an earlier manual stays as it was. The new script returns no row on a snapshot of release 0.5.0, and none under a steady flow of dead
letters unless its limit is raised: it cannot tell the old ones from those of later hours. After a deletion, a table without a job keeps its higher count.

**Tests.** `DeadLetterSourceTimeTest`, and `test_documented_query_returns_no_hour_while_a_dead_letter_is_open` in Spark.

**A bug in this fix,** which a tester (a model) showed on real processes: after a restore of the main table alone, the deleted dead letters of superseded epochs were subtracted from the new ones, so snapshots counted none as open.
See [its own entry](bug-restore-keeps-deleted-count.md).
