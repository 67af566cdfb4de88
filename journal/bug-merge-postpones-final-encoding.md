# The final encoding of a paused job's last file came after 64 s instead of 30 s

**Found by** a model's reproduction of another bug, which pauses a job, waits 35 s and runs an `UPDATE` in Spark. It failed once on a loaded machine with "Missing required files to delete", naming a staged file.

**Cause.** The manual starts the final encoding after 30 s without new data. But the planner took the output of its own merge for new data, and a single file waited 30 s for a merge that only copied its manifest entry.
The `UPDATE` normally ended before that late compaction, and met it when Spark started slowly. The timing explains the failure; the coordinator's log of that run was not kept.

*Wrong guess:* that [grouping only consecutive files](bug-rows-out-of-epoch-order.md) delayed it. The table had one data file.

**Fix.** A merged manifest restarts the idle time only while the head has new ones, whose merges will add to it. A single new file of an idle table goes directly to the final encoding.

| Planner | The staged file is replaced after its epoch's commit, one run each |
|---|---|
| Before | 63.6 s |
| With the idle time corrected | 42.6 s: the merge had taken the maintenance call, of which a paused table gets one in 10 s |
| Also without that merge | 32.0 s |

**Tests.** `RewritePlannerTest.mergeOfTheLastEpochDoesNotPostponeItsFinalEncoding` and `singleNewFileOfAnIdleTableGoesDirectlyToTheFinalEncoding`. Both fail without the fix.

**Cost.** A table whose epochs with data are 30 to 60 s apart can now get a final encoding for each, as one with longer gaps already did. Not measured.

## A second failure of the same run was no bug

Another reproduction requires that all staged files are deleted within 150 s, and failed once. It had started at 20:59:47. The [sparse history](../docs/maintenance.md#snapshot-expiry) keeps the first snapshot of each hour for a day, and
that one referenced staged files. Started at 21:59:47, the unchanged reproduction failed in the same way. Started at 22:04, it passed.
