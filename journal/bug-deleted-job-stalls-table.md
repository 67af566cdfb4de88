# The unreadable objects of a deleted job stopped the other jobs of its table

**Found by** model testers of release 0.5.0.

| Trigger | How it showed | Cause | Fix |
|---|---|---|---|
| A job is deleted while reads of its ledger hang | The other job saved nothing for 40 s. | The deletion made its watermark unknown, so epochs waited for its last ledger entry. | The replicated state keeps a deleted job until its deletion is finished, and the comparison takes the position from there. |
| Its record and last entry are denied, and the coordinator restarts | Nothing for 60 s | A new committer compared each job with every watermark. | See below. |
| The record of a retired job always gets a server error | Commits waited without limit. | Every server error counted as an outage. | If the read fails again between two successful reads of another object of the directory, the error is permanent. The table's times are then omitted, as for a denial. |

**The skipped comparison.** A request passes the comparison on the view to which it is pinned. So a job whose last epoch was committed with or after another job's last epoch has passed it for that
position, if it has no slice that the table lacks and no rollback has followed. Only then, and only after the read has failed or taken 3 s, the job continues without it. To skip the read always
would spare a failover some requests, but releases before 0.4.0 did not compare. The simulated table derives the same order from its ancestry.

**Tests.** `RestoredJobTest.jobIsComparedWithAnUnfinishedDeletionWithoutARead`, `unreadableJobIsSkippedOnlyIfAnEpochWithTheSameSlicesHasFollowedIt`,
`JobRecordTest.serverErrorOfOneRecordOmitsTheTimesAndStopsNoEpoch`, and `test_denied_objects_of_deleted_job_stop_no_other_job`. That was an expected failure. It now saves an epoch after the deletion,
because without one it depended on which job had committed last.

**What remains.** A job without a later epoch waits: the deleted job may have taken over its input, and only the unreadable objects say so. New slices wait too.
For a damaged record, its job's ledger was considered as a substitute, and not built. After a restore of the catalog, orphan removal deletes the uncommitted entries of a closed job,
so the record can be the only proof of lost offsets.
