# Generated keys held the encoder threads of other jobs

**Found by** a model tester of 0.3.0.

**Symptom.** Under `add_column`, 30,000 small records with a key of their own delayed another job by over 150 s, on one processor.

**Cause.** Each such record rebuilt the whole schema, and those that ended as dead letters counted against no limit.

**Fix.** `ChangePlanner` sums the sizes of the schemas to which it binds failed records. Above 8 MiB, the decoder sends the request that it has,
or leaves the rest of a slice to the next epoch at its next bad record. The budget is not a time, so staging stays deterministic.

**Failed attempt.** With 32 MiB, checked only at bad records, the other job still waited for over 10 s.

**Test.** `AddedColumnsTest.epochEndsWhenItsNewKeysExhaustThePlanningBudget` failed before the fix. In one run of the tester's case, the longest
wait was 3.9 s of the writer's CPU time.

**Cost.** By calculation, a thread stages about 150 such records per epoch for a table of 1,000 fields, and hundreds of new keys in separate
records take several schema changes.
