# After a restore, a job was compared by offsets that the table had lost

**Found by** seed 1076 of the [random test of procedures](random-procedures.md), which is model-made, at its 15th step. The catalog was restored to a backup in which two jobs both had successors. Each job was deleted and
submitted again, one after the other. The first stopped correctly, and the second saved its successor's records again.

**Cause.** During the first job's check, the second was still in the replicated state, ahead of the restored table. `SuccessorCheck` took its position from that state, and cached it under the digest of the table's watermark.
The second job's own check then found that entry, whose offsets overlapped the successor's, and took the overlap for intended sharing.

**Fix.** A position from the state is cached under its own digest, so the check of a deleted job reads the ledger.

**Test.** `RestoredJobTest.resubmittedJobIsNotComparedByTheOffsetsThatARestoreHasRemoved` failed before the fix.

**Cost.** While a view is older than a running job's state, each comparison builds that job's ranges again. It adds no request.
