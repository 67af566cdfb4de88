# Four replaced tests were less strict

**Found by** a model tester that reviewed the tests which recent fixes had replaced. It proposed the kinds of check below.

| No longer checked | Test |
|---|---|
| `job delete` ends with exit code 0 and a warning while commits fail | `test_deletion_succeeds_with_a_warning_while_commits_fail` |
| With another store, the job saves nothing because its writers are refused, and not because it is slow | `test_other_store.py` waits until a readmitted process is refused again, and asserts the job's blocker |
| An epoch that is committed during an audit is verified. Every unit test had a timeout of 0. | `DeletedJobAuditTest.epochThatIsCommittedDuringTheAuditLeavesNoRowUnverified` |
| The known issue of a marker behind a gap, whose files another engine has rewritten, had no expected failure | `ClientMarkersTest.streamFindsItsBatchBehindAGapIfAnotherEngineHasRewrittenItsFiles` |

A second model tester found two gaps that remained.

| No longer checked | Test |
|---|---|
| With another store, no row is saved for 240 s. The process test ends 10 s after the second refusal. | `OtherStoreTest` covers 600 s of readmissions in virtual time. It fails if a job without rows gets an inline budget. |
| The known issue of a marker behind a gap, whose batch added no files, had no expected failure and no README row | `ClientMarkersTest.streamFindsItsBatchBehindAGapIfThatHasNoFiles` |
