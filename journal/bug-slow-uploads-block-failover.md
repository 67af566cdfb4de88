# Uploads of over 6 s blocked the failover of a node with several tables

**Found by** a model, as the limit of [an earlier fix](bug-upload-probes-missed-failovers.md). No release had these probes. A node with two tables got 403 for every PUT,
and the PUTs of the other two nodes took 7 s. On real processes, it still had its jobs after 420 s.

**Cause.** A confirmation takes ten consecutive probes, here 70 s. The node announced its next table after at most 60 s, which restarted the count.

**Fix.** `UploadAccess.confirming_tables` names the announced tables whose probes have had only successes. While most other nodes name its table, a node keeps announcing it,
for up to 3 minutes. The condition for isolation is unchanged.

**Rejected.** A higher limit for the doubling timeout. Each table would first fail three series, which takes 35 minutes for 20 tables.

**Tests.** `PartialFailureTest.slowUploadsDoNotBlockAFailoverOfSeveralTables` failed before the fix. `uploadsThatAreSlowForAllNodesIsolateNone` guards a slow store.
On real processes, the jobs now moved after 75 s. That case is too long for CI.

**Cost.** One field in state version 4, and up to two more log records from each other node for an announced table. The failover takes ten times the latency of a PUT.

## The next owner was isolated too

A variant of that test with five nodes showed it; it was not run on real processes. Three nodes kept confirming the isolated node's table. Its healthy next owner
therefore counted as unable to upload after 6 s, before its first probe had ended.

If another node announces the same table, and no probe has failed, a node now waits 12 s, which exceeds the timeout of an upload. So a second node whose uploads hang fails over 6 s later.
`slowUploadsDoNotIsolateTheNextOwnerAmongFiveNodes` failed before the fix, and `nextOwnerThatCannotUploadIsIsolatedToo` guards the second failover.
