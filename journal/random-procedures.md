# A random test of the runbook's procedures

**Problem.** About 70 bugs were in restores, rollbacks and dead letters, and the simulation replaces that code by a model. So each rule had only the example of
its last bug. `RandomHistoryTest` covers the ancestry check alone, without a committer, a successor or a replay.

| Option | Result |
|---|---|
| Extend the fixtures `TestJob` and `TestNode` | Not built. They act as the job's coordinator, so they omit the check of start offsets, and their dead letters cannot be decoded. |
| Separate processes | Not built. Every command would start a JVM. |
| The coordinator, the writers and the commands in one JVM, beside a Kafka broker | Chosen. Saving a record takes about 0.2 s, a command 0.3 s, and a restart 1.3 s. The source also compiles against release 0.5.0. |

`RandomOperator` chooses procedures, and follows the advice of each failure. Each step ends with a new record in every partition, whose row shows that the job has passed all earlier
offsets, so a missing row needs no timeout. A rollback resets the records that `RowModel` requires to those of its target. The last step replays all dead letters.

**On release 0.5.0,** in a copy that does not require the dead letters of replaced jobs, which that release cannot replay:

| Seed | Procedures | Failure |
|---|---|---|
| 1 | A rollback, a successor, the acceptance, the first job again | Rows twice |
| 10, 18 | A replay, a restart from the beginning, a replay | The earlier job's dead letters twice |
| 2, 22 | A restart from the beginning, a replay | The new job's dead letters are never saved |
| 12, 60 | Cutovers, one of them after a loss of the coordinator's state, then a restore | Rows missing |

The default seeds are 1, 18 and 60, with 4 steps each. They take 27 s on 4 cores, of which about 12 s are the broker's start and class loading.

**On this release** it found [too few lost epochs after a second rollback](bug-rollback-past-an-acceptance.md). Of 91 further seeds of 8 or 14 steps, 88 passed, two met a correct stop that the operator lacked, and seed 205
[doubled rows](bug-resumed-successor-is-repeated.md).
The default seeds passed 30 repetitions each beside a build.

**A longer search** had 16 steps for each seed, and ran on two cores of a loaded machine. Each run was ended at a time limit, and its unfinished seeds are not counted.

| Code | First seed | Passed | Failed |
|---|---|---|---|
| Before the fix for seed 205 | 1000 | 34 | 1013, with doubled rows after a resumed successor. It passes with that fix. |
| With that fix | 1013 | 76 | 1076, with [doubled rows after a restore](bug-cached-position-outlives-restore.md). It passes with its fix. |
| With both fixes | 1091 | 14 | None |

Both failures came at the 15th step, and neither was caused by the test's timing. At about one failure in 60 seeds, the last run is too short to show that none remains.

**Wrong guesses.**

- Restores looked hung. A job fails only after 20 s of loads that lack its epoch, so seven restores of eight now resubmit it once its status names the missing epoch.
- The operator lacked three outcomes, all correct: the stop that names a deleted job, a retirement that a rolled-back table refuses, and differing digests after the restore of a backup from another branch.

**Limits.** A seed fixes the procedures and not the threads' timing. There are no JSON Lines sources, `start_from: latest`, expired snapshots, storage faults or updates of a job's decoding, and
the audit is not checked. A stop that loses no row passes if the operator knows its message.
