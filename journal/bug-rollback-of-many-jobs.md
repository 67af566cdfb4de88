# A rollback of a table with many jobs could not be accepted

**Found by** two model testers of release 0.5.0.

**Symptom.** With 100 jobs and a rollback by one minute, `table accept-rollback` never got an answer, and after a removal of `epochsink.lineage`
every commit failed. All jobs of the table stayed stopped.

**Cause.** The acceptance records each job's lost rows. It found the last kept ledger entry by walking the chain of digests, with up to 63 reads plus one for each
64 epochs, and one job after another. That took 160 s, the call timed out after 120 s, and each retry started again.

**Fix.** The last kept epoch was committed, so its entry exists unless it is trimmed. If a listing of that epoch shows one entry, and the floor is not above it, that is
the entry: three requests, whatever the distance. Only an epoch with several attempts needs the walk. Up to 128 jobs are read at once.

**Not chosen.** Parallel walks alone still take up to 190 reads for each job, in every build. Caching their results would not survive a failover.

**Relatives.**

- `TableFiles.listLedgers` took one full page for each job in turn, 0.33 s each in the store's model, so the sweep and the migration to job records timed out from about 360 jobs.
  It now lists the 16 first digits of the UUIDs concurrently. A table with few jobs pays 15 more requests for each sweep.
- Each overlapping load repeated the search for `main` in earlier metadata files, and a failed load lost its progress. Loads now share one search until it has a result.

**Tests.** These failed before the fix: `RollbackAcceptanceTest.requestCountOfAnAcceptanceDoesNotGrowWithTheLostEpochs` (43 reads for 40 epochs) and
`acceptanceReadsTheLedgersOfAllJobsAtOnce`, `LedgerListingTest`, and `IncompleteAncestryTest.searchOfEarlierVersionsContinuesAfterAFailedLoad` (82 reads).
