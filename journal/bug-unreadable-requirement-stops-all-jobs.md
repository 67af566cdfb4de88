# One unreadable requirement stopped every job of its table

**Found by** a model tester of [the requirements that follow a table](bug-requirements-follow-the-name.md), on real processes. No release has the bug.

**Symptom.** The store denied the object of a Kafka job's accepted truncation. After a node's restart, a JSON Lines job of that table saved nothing for 30 s.

| Cause | Fix |
|---|---|
| A job read every truncation before it filtered them by topic. | The object's path has the slice, and a job reads only those of its topics. |
| Every job read the columns of every schema. | The object's name is the hash of its content, so the requirement of a schema that is in the table's metadata is derived from there. |
| To compare a truncation of another job, it read the positions of all jobs, and one failure failed the check. | A failure counts only if the other positions have not passed the truncation. |

**Rejected.** To skip an object whose read is refused would let a job pass a lost truncation or column, and so double or drop values. A job still waits for an object that it needs:
a truncation in its topic, or a schema that the metadata lacks, as after a restore. The slice is a directory and not a part of the file's name, because it can have 255 characters.

**Tests.** The `ResubmissionTest.denied...` cases of the three causes failed before the fix. `deniedRequirementOfALostSchemaMakesTheJobWait` guards the remaining wait. The tester's case passes.

**Cost.** None in requests: a table without a restore or a removed schema now needs no read of its columns.
