# A timed-out `job submit` started after a refused `job delete`

A model tester of the [order of commands](bug-stale-commands.md) found it. `job submit` timed out on a held table load, `job delete` found no such job, and the job then started.

**Cause.** Only applied commands excluded earlier ones. And `job delete` and `job update` failed in a query, before they had begun a command.

**Fix.** After a refusal the node appends a command without effect, with the refused one's subject and base. If that conflicts, the cause of the refusal may have
ended, and the client begins again. For a missing job, `job delete` and `job update` send a deletion that is always refused, and query again.

**Test.** `CommandOrderTest.lateSubmissionIsNotAppliedAfterARefusedDeletion` failed before the fix.

**Cost.** One more Raft entry for a refusal. A concurrent command of that subject begins again.
