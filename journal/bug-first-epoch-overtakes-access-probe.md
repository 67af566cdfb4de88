# A writer that may not store dead letters kept its slices

**Found by** a model tester's case, in which STS, or in its control S3, denies one process the state location. The job's first dead letter waited 17 s, until the process was excluded,
although a standby had been ready for 20 s. The control passes on release 0.5.0, where the wait was 1.6 s, and failed on later code.

**Cause.** The process probes the location when it joins, and holds its epochs with records after a denial. Nothing waited for the first probe, so that was a race in every release.
The first epoch now ends sooner, and won it. An idle job's later epochs have no records, and are not held.

**Fix.** An epoch waits for the first probe of its location, until 3 s after that probe's start. That is below the default report timeout, so a hung probe excludes no process.

*Not chosen:* to hold epochs without records too. A job with `idle_epoch_interval` closes none, and the exclusion would start only after the first rows.

**Tests.** `StateAccessCheckTest.firstEpochDoesNotOvertakeItsProbe` was an expected failure. In the tester's case, the first dead letter is now saved after 1.1 s.

**Cost.** A process's first epoch of a table with dead letters waits for the rest of one PUT, which starts with the warm-up.

**Limit.** A denial that takes over 3 s counts like one that starts later: the next epoch with records is held, and the slices move then.
