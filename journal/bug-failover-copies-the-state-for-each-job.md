# A failover copied the whole state three times for each job

**Found by** flight recordings of [a run with a thousand jobs](thousand-jobs-on-a-pool.md). While jobs moved, Raft's single applying thread had 783 of about 2,500 samples, and over half of those copied the maps of jobs and tables.

**Cause.** Only epoch records were applied to a projection of the state. Verifying a term, opening a round and assigning it each copied all jobs and tables, on every node, so a failover's work grew with the square of the jobs, in front of all other jobs' epochs.

**Fix.** These records also read only their own job, and use the projection. Appending slices and adopting a watermark compare other jobs, and do not.

**Test.** `BatchTransitionTest.failoverAllocatesNoMoreForEachJobWithAThousandJobs`: a job's records allocated 603 KB with 1,000 jobs, and 87 KB with 100. The random comparison with single records now draws them too. The run was not repeated.
