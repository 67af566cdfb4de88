# Status was healthy for one epoch while an added input waited

**Found by** a model tester's checker of a run under faults, in which status and `job_blocked` had no cause although a record had waited for 15 s. An update had added a file, and the job
changed its owner before it saved that file.

**Cause.** The new owner's first epoch precedes the new slice, and cleared `hasUnknownDelay` in `DelayMonitor`. The missing saved-through time counted only 10 s after the term's start.

**Fix.** In any term but the job's first, it counts at once.

**Tests.** `DelayMonitorTest.newOwnerNamesADelayUntilTheJobHasASavedThroughTime` failed before the fix. `test_status_of_added_input.py` is the tester's case, and passes.

**Cost.** After an update of its input, or a move, a job without a saved-through time has the blocker `source` until it has one, even if no record has waited for 10 s.
