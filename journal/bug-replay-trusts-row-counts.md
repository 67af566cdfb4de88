# A replay saved an old dead letter twice, and trusted a replaced `main`

Found by a model tester of 0.3.0.

**How it showed.** A job restarted from the beginning, and saved an old dead letter as a row. A user deleted a new dead letter with the same epoch number, and a replay then saved the old one again.
In another case, a client replaced `main` with a snapshot without replayed rows, and a replay reported them as saved earlier.

**Cause.** Without its staged file, an epoch with no more rows than its ledger entry counted as having no old rows, although a deletion gives the same count. A `main` without ancestors proved no rollback, and so counted as having every batch.

**Fix.** The count decides only if it is exact, no dead letter was skipped, and no other client has changed the table's rows. Batches from before a replacement of `main` are undecided.
In both cases the replay skips the rows and exits with 1. It cannot know whether an unrelated snapshot has copies of them.

**Test.** `test_replay_saves_no_dead_letter_from_before_restart` and `ReplayRollbackTest.batchIsUndecidedAfterAnAcceptedReplacementOfMain` failed before the fix.

**Cost.** A deletion of the old rows no longer settles the question: the operator must also remove `epochsink.superseded-epochs.JOB`.
