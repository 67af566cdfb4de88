# 260 jobs with 1,000 columns disabled the list of jobs

**Found by** a tester (a model), on real processes. `job submit`, `job list` and `cluster status` failed with a reply above 16 MiB.

**Cause.** A list has each job's whole definition, and a submission listed all jobs, twice, to find one.

**Fix.** A submission asks for its own job. A list that would exceed the limit omits columns, table properties and source options; a smaller one is unchanged, because programs read those from `job list --json`.

**Test.** `StatusReaderTest.listOfWideJobsFitsIntoAMessage`, which was written with the fix, and the tester's case, which failed without it.
