# A job whose owner did not answer had the phase `aligning`

**Found by** a model, in the output of `job list`. The phase said that a round was open, although none was, and the job could still be saving epochs.

**Cause.** Without the owner's report, status comes from the replicated state. That reader gives `aligning` for every adopted job, and leaves it to the owner to set `running`.

**Fix.** If the owner does not answer and the replicated round is assigned, the phase is `unknown`. With an open or ended round it stays `aligning`, which the replicated state proves.
`running` was rejected: the owner may have failed, and `job rescale` and the status page take that phase for a healthy job. Metrics come from the owner, so they get no new label.

**Test.** `JobDetailsMergerTest.jobOfASilentOwnerIsNotAligningAfterItsRoundWasAssigned` failed without the fix.
