# Three old disks of five formed the earlier cluster

A model tester of the [fix for a single voter's disk](bug-old-disk-of-a-single-voter.md) grew three voters to five while one was down, and restored
the other two. The three formed the earlier cluster, without an acknowledged job.

**Cause.** The gate assumed that all earlier voters had stored the growth. Only their quorum has to.

**Fix.** It also waits for the other `--peers` if that quorum is under half of them. Nodes in `ClusterState.expired_nodes` that the configuration lacks were removed, and do not count.

**Test.** `VoteGateTest.threeVotersAmongFivePeersWaitForTheOthers` failed before the fix. `models/vote_gate.pml` has only the growth from one voter.

**Cost.** After a full stop, three voters wait for two further `--peers` that are stopped listeners, or were removed before state version 4.
