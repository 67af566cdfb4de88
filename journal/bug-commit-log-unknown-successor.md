# A state of the commit log counted as current while its successor was unknown

**Symptom.** Both cases were found by reading, and need a log that has stopped, as after the deletion of the table's last job.

- A query as of a time in the first interval after an unlogged change got the last logged state. Once the log caught up, even days later, the same query got more rows.
- `table retain` accepted a state whose files could already be deleted: the last one of a stopped log, or the one before a gap or a rollback.

**Cause.** A state's end was taken from its successor. Without one, the reader allowed a further interval, and `table retain` no end at all. The time of a successor
after a gap says when the log resumed, and not when the table left the state.

**Fix.** Once a change has been unlogged for two intervals, the barrier starts at the change. `table retain` uses the earliest time at which the table can have left the state.

**Tests.** `ServedChainTest.lateLogRefusesTimesWhoseAnswerCanStillChange` and `oldStateWithoutAKnownSuccessorIsNotRetained`.
