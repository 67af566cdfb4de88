# A leader with slow syncs or a hung snapshot did not step down

A model tester of the [fix for a hung disk](bug-hung-disk-of-the-leader.md) delayed each fsync of the leader by under 4 s. Commits took 15 s, and commands timed out.

**Cause.** Only a single write of the log that exceeded the disk timeout counted.

**Fix.** The write of a snapshot counts too. A leader also steps down after four consecutive writes of a node timeout each, if the other voters are a
majority whose writes take under half of that. The margin keeps the leader if all disks are equally slow.

**Tests.** `LivenessPolicyTest.leaderWithSlowSyncsStepsDownOnlyForFastPeers` and `FailoverTest.leaderWhoseSnapshotHangsIsReplaced` failed before the fix.
