# A resumed job stopped again for its old reason, or waited for 30 s

**Found by** model testers of release 0.5.0.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A renamed column gets its name back, and `job resume` fails with the old error. | A failed job's layout does not follow its table, and the first round used it. The writer repeated its failure in the next round, which had the new schema. | A resumption from a failure needs a new verification. The committer no longer verifies a job whose layout it is about to replace, which a new term could hit too. | `SchemaUpdateTest.resumedJobIsNotAlignedWithTheSchemaFromBeforeItsFailure` |
| A writer is cut off while its failure stops the job, and the source is repaired. | It repeats a failure until a refusal says that the job is stopped, and it missed that refusal. | The state and `Align` have `last_failed_round_number`. | `MembershipTest.failJobIsNotRepeatedAfterTheJobWasResumed` |
| `job update` of a stopped job, then `job resume` | Another node announced the new term first. The old term's coordinator refused the Join for 30 s, and the new one did not know the writer. | A refused writer joins again when the owner itself announces the term. | `MembershipTest.refusedWriterJoinsWhenTheOwnerAnnouncesItsTerm` |

To send a failure only once was rejected: the evidence of a truncation can be gone by the next round. To drop it after any command was rejected for the same reason.
The third is a race, which its case did not hit in one run before the fix, so the cause is from reading.

**Cost.** One field in the state and one in `Align`. A resumption from a failure waits for one load of the table. The first two fixes need state version 6.
