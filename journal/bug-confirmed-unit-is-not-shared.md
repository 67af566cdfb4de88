# A confirmed time unit did not apply to other jobs

**Found by** a model tester of [the fix for two jobs' units](bug-two-jobs-mix-time-units.md). A job saved milliseconds and was deleted with its rows. Its successor confirmed microseconds with a mapping.
A third job then saved milliseconds in the same column.

**Cause.** The mapping only skipped the check. It stored nothing, so the deleted job's unit remained that of the column.

**Fix.** A confirming job stores its unit, with the next revision if the unit differs. The highest revision applies to all jobs. A job confirms a column only once:
otherwise two mapped jobs would override each other in turns, with a commit each time.

**Tests.** `MissingHistoryTest.confirmedUnitAppliesToEarlierAndLaterJobs` failed before the fix. `test_confirmed_unit_applies_to_later_jobs`, the tester's case, passes.

**Cost.** A running job with the former unit gets `ambiguous_field` dead letters once another job has confirmed a new one, even if it has a mapping too.
