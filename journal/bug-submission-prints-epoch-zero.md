# `job submit` printed "after epoch 0" for a job that continued

**Found by** two model testers, once in about 20 resubmissions, and always with delayed Raft messages. The job continued correctly, but the message read like a restart that doubles every row.

**Cause.** `JobDetailsMerger` took `adopted` from the answering node, and the saved epoch from an owner that had not applied the adoption yet.

**Fix.** While the owner reports no saved epoch, the epoch and its counts come from the answering node's replicated state.

**Test.** `JobDetailsMergerTest.ownerThatHasNotAppliedTheAdoptionDoesNotHideTheAdoptedEpoch` failed before the fix.

**Cost.** None.
