# A process that could not upload was readmitted after each exclusion

**Found by** a model tester of release 0.3.0, and recorded as the cost of [an earlier fix](bug-smaller-standby-is-never-used.md). The process kept its stream, so each exclusion ended
with its readmission, and the job stalled until it was excluded again.

**Cause.** An exclusion ended by time alone. The only test of the process's uploads was an epoch of the job.

**Fix.** A process that is excluded while an upload is overdue stores an empty object in the job's staging directory, every 2 s until that succeeds and its state location is not denied. Meanwhile its Joins have
[`is_warming_up`](returning-processes.md), so it opens no round, and becomes a member only if the job cannot continue otherwise. The owner sends `WarmUpJob` again when the layout changes,
because a probe with an outdated endpoint or location might never succeed.

| Option | Why not |
|---|---|
| A longer exclusion | The stalls remain, and a repaired process returns later. |
| The process sends no Join until its probe succeeds | A job whose other writers fail could not use it, although [inline rows](inline-rows.md) need no upload. |
| A new field in `Join` | The owner would treat it exactly like `is_warming_up`. |

**A mistake in the first version,** found by reading: the upload stayed overdue after a successful probe, so each further refusal of the same exclusion would have started another probe and two Joins.

**Tests.** `WriterFailureTest.writerThatStillCannotStageIsNotReadmitted` was an expected failure. It now also requires that no round opens, and that the process returns once it can upload. On real processes, with the PUTs of one of two
processes reset, no round opened for 45 s after its exclusion, and it returned after the fault. The simulation kept every promise in 3,000 seeds.

**Cost.** One failed PUT every 2 s for each job of such a process, and one empty file of epoch 0, which orphan removal deletes.

**Limits.** An owner or a writer of 0.5.0 behaves as before. A process that can store an empty object, and no large one, is still readmitted. A pool moves the job instead, as before.

**A race that remained.** A second model tester saw a readmission in 2 of 5 runs. A Join that arrived between the choice of the members and their alignment was refused without the code of an exclusion, so no probe started.
It now has that code. `SmallerStandbyTest.lateJoinOfALaggingWriterIsRefusedAsExcluded` failed before.
