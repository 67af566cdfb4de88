# Generated keys held the encoder threads of other jobs

**Found by** a model tester of 0.3.0.

**Symptom.** Under `add_column`, 30,000 small records with a key of their own delayed another job by over 150 s, on one processor.

**Cause.** Each such record rebuilt the whole schema, and those that ended as dead letters counted against no limit.

**Fix.** `ChangePlanner` sums the sizes of the schemas to which it binds failed records. Above 8 MiB, the decoder sends the request that it has,
or leaves the rest of a slice to the next epoch at its next bad record. The budget is not a time, so staging stays deterministic.

**Failed attempt.** With 32 MiB, checked only at bad records, the other job still waited for over 10 s.

**Test.** `AddedColumnsTest.epochEndsWhenItsNewKeysExhaustThePlanningBudget` failed before the fix. In one run of the tester's case, the longest
wait was 3.9 s of the writer's CPU time.

**Second cause.** The budget bounds the work of a task, but not its duration, and a task is not preempted. With one processor there was one encoder
thread, so the other job waited for a whole task: 6.9 s on a loaded machine, and 28 s with a profiler as well. `test_generated_keys_delay_no_other_job`
then failed with waits of 10.0 to 10.2 s, which looked like a timeout, but is only where its measurement stops. `EncoderPool` now reserves one
thread beyond the processor count for a job without a running task, within the same share of the heap, and the operating system divides the
processor. In one run, the longest wait was 1.2 s. A smaller budget was rejected, because it lowers the rate of such records in proportion.
Two jobs with generated keys can still occupy both threads, and a process with 8 encoder threads or a heap below 256 MiB has no reserve.

**Cost.** By calculation, a thread stages about 150 such records per epoch for a table of 1,000 fields, and hundreds of new keys in separate
records take several schema changes. [A key whose name can get no column](bug-unusable-key-shortens-epochs.md) does not count against the budget.
