# Earlier requests and commands took effect after later ones

**Found by** model testers of release 0.5.0, in four cases on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A submission started after its client was stopped and `job cancel` had found nothing pending. | A command is pending only after its load of the table, and the cancellation appended nothing. | It appends an empty command for the job, which conflicts with every command that began earlier. | `PendingCommandTest.cancellationExcludesASubmissionThatIsNotPendingYet` |
| A timed-out `job delete --retire` retired the job after its next submission and deletion. The saved-through time passed unsaved records by 33 s. | The log orders the queueing of a retirement, but the committer validates it later, against the jobs of that moment. | A submission waits while a retirement of its job is queued. | `submissionWaitsForAQueuedRetirement` |
| A removed node recreated the watermark of a retired job, so the table had no times. | To a stale state, a retirement or a removed watermark looks like a restore of the catalog. | `RegistrationCheck`: the log must accept a record of the committer's term before it registers a lost job. | `LostEpochsTest.nodeWithoutAQuorumDoesNotRestoreARemovedWatermark` |
| A deleted job's last commit set its removed watermark again, and the restarted job saved 0 of 100 rows. | No requirement can assert a property, and `job delete` returned before its closing snapshot had moved `main`. | `job delete` waits up to 30 s for that snapshot, and `table status` lists the unfinished deletions. | `test_deletion_ends_after_the_last_request_of_its_job` |

**The common cause** is a decision that is ordered at one moment and takes effect at another.

## The same mistake elsewhere

- `job retire` of an existing job was queued, and refused only by the committer. After a timeout and a deletion it was valid. It is now refused before it is queued (`retirementOfAnExistingJobIsNotQueuedForItsDeletion`).
- A node that was paused with a call of `job cancel` could cancel a later submission. It now checks that the call is active, as other commands do. This has no test.
- A table applies its requests in order, and a late `job reset-source-time` only lowers a time. `table accept-rollback` and `table accept-snapshot` name their snapshot.
- Not changed: `table confirm-replays` names nothing, so a timed-out one also confirms the replays of a later rollback. A stale committer can still register a job that its state shows as not adopted. Both were from reading, and were [confirmed and fixed later](bug-late-confirmation-and-registration.md).

## Options

- **Withdrawing a retirement** on a later command, as for table settings, does not exclude a commit in flight that already holds it.
- **Exit code 1 from `job delete`** when the closing snapshot is late would close the remaining window for scripts. But a deletion must succeed while the catalog is down, which several process tests rely on. It prints a line, and exits with 0.
- **Detecting the returned watermark** in the metadata log, as `OverwrittenAcceptance` does for the lineage, needs no wait. It was not built: the adoption of a resubmitted job would need it too, and Nessie has no such log.

**Open.** A commit that stays in flight for over 30 s, while the operator ignores that line and the catalog accepts the removal, still restores the watermark. It is a known issue with an expected failure.
Three further fixes were considered, and none was built. A second removal by the committer would restart a job from the beginning on the evidence of the metadata log, so a wrong verdict doubles all its rows.
A stop at the next submission loses that evidence after 100 commits of other jobs. A fence after the removal only shortens the window.

**Cost.** `job delete` takes one commit longer, and 30 s during an outage. A lost job's registration waits for one append to the log, and the table's epochs wait with it.
