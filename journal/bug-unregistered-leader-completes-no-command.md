# A leader with another catalog completed no pending command

**Found by** a model tester of release 0.5.0.

**How it showed.** A submission timed out, and its job did not exist 45 s after the catalog had recovered.

**Cause.** Only the Raft leader completed abandoned commands. A node with another catalog id can lead, but never registers, and so sees no state.

**Fix.** While the leader is not registered, the other nodes complete them; concurrent attempts were already harmless. To keep such a node from leading was rejected, since its log may be the only electable one.

**Test.** `AbandonedCommandsTest` checks the decision. The tester's case shows it on processes, which needs a chosen leader.

**A related bug that stays open.** After the last job is deleted with its catalog shut down, nodes refuse another catalog. To accept one would let a node with a mistyped address finish that
deletion and its dead letters against a catalog that lacks the table. The two histories look the same, so a fix has to keep the pending work for the earlier catalog id.

That was designed later, and not built: the state would set the pending deletions, drains and requests aside once no live node has its id, and take them back when one returns. But a third history looks the same too:
the catalog is restored at a new address after its outage, and the nodes lack `epochsink.catalog-id`. Today they refuse to start, and log that remedy. With the change they would be ready, and the deleted job's dead letters would stay
unpublished without an error. For a billing table, the refusal is the lesser harm.
