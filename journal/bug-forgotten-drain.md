# A paused node forgot `node drain`

A model tester of release 0.3.0 paused a drained node for 5 s. It then took jobs again, although it had not restarted.

**Cause.** The expiry removed the node's registration, which held the flag.

**Fix.** From state version 4, `ClusterState.expired_nodes` keeps the last registration of each expired id. The same incarnation registers as draining again.

**Test.** `CommandsTest.drainOutlastsAnExpiryButNotARestart` failed before the fix.
