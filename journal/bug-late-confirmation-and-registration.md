# A confirmation and a registration took effect too late

**Found by** the model that fixed [late commands](bug-late-commands.md), by reading. Unit tests confirmed both; neither ran on real processes.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A pending `table confirm-replays` applied after `main` had been replaced, so a replay whose rows were gone counted as saved. | It confirmed every replay before its commit, and not those that the operator had checked. | It is refused if the table records a rollback or an acceptance after the request's `base_sequence_number`, or would record one with this commit. | `ReplayRollbackTest.confirmationDoesNotApplyAfterALaterReplacementOfMain` |
| A committer confirmed its term, and then lost the quorum while its registration of a job failed. After its successor had registered the job and the watermark was removed, it created that watermark again. | Only a closed watermark made it confirm the term again. | So does any change of the job's watermark or of its entry in `epochsink.registered-jobs` that still leaves a registration to do. | `LostEpochsTest.nodeWithoutAQuorumDoesNotRegisterAJobThatItsSuccessorHasAdoptedAndRemoved` |

To confirm the term again after every commit of another process was rejected: the catalog's other clients could then starve a submission.

**Limit.** A job that is deleted before any committer has registered it can still get a watermark at epoch 0, from a request in flight. That holds the table's times until `job retire`, and changes no row.

**Cost.** A confirmation that is the first commit after the removal of `epochsink.lineage` is refused once, because nothing shows which came first.
