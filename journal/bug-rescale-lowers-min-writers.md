# `job rescale` lowered `min_writers` permanently

A model tester of release 0.3.0 rescaled a job with `min_writers: 4` to 2 and back to 4. It then ran with two writers.

**Cause.** The rescale overwrote the only copy of the value.

**Fix.** From state version 4, `JobState.defined_min_writer_count` keeps it until a rescale restores it or `job update` replaces it. A value that 0.3.0 lowered stays low until `job update`.

**Test.** `CommandsTest.rescaleRestoresMinWritersOfTheDefinition` failed before the fix.
