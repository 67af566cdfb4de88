# A rewrite with an undone schema could be adopted after a restore

**Found by** reading, from a model tester's lead. It was not reproduced on real processes.

**Cause.** A restore of the catalog restarts the planners, which then adopt the tasks that compactors still have. A task was adoptable if the restored table had its input manifests.
Its outputs have the schema of the lost version: they lack a column that was dropped since the backup, and can have field ids that the restored table gives to other columns.

**Fix.** Only tasks with the table's current schema are listed.

**Test.** `RewriteAdoptionTest` failed before the fix.

**Cost.** After a failover, a task that preceded a change of the schema is run again.

A running committer had [the same bug](bug-rewrite-survives-a-restore.md) with its own tasks.

## Two other leads, which reading refuted

| Lead | Why it is harmless |
|---|---|
| The orphan removal of 0.5.0 deletes `requirements/` during a rolling upgrade | It lists only those directories of the ledger whose name is a UUID. |
| The message of a job that overlaps a deleted one omits an idle partition | A `start_from` that lacks a partition with records stops the job before it reads any. |
