# Open bugs of new tables, dead letters and elections

Model testers found the first four, and CI the last. No fix was attempted, except as stated. Each test is an expected failure.

| Test | How it showed | Cause |
|---|---|---|
| `test_first_commits.py`, first | A node with another `s3.endpoint` reported 1,020 rows of a new table as saved, and the table was unreadable. | `StoreVerifier` takes files that this node wrote for proof of the right store. |
| The same, second | Dead letters stayed unpublished after their table's first partition spec was cleaned up. | Their manifests have spec 0, and are read with the table's specs. |
| `test_dead_letter_rollback.py` | After a rollback past a `DELETE`, 40 of 50 dead letters returned. | [The recovery](bug-rolled-back-dead-letters.md) selects one snapshot for all epochs of a request, and not one for each. |
| `test_listeners_in_peers.py` | After a full restart, a stopped listener in `--peers` blocked the election. 0.3.0 elects a leader. | `VoteGate.findRequiredPeers` waits for it. That rule stays, because without it old disks form an earlier cluster. |
| `FailoverTest.leaderWhoseSnapshotHangsIsReplaced` | The leader now steps down, but in one run the other voters lost their leader every few seconds, and did not expire it in 90 s. | Not confirmed. Its log is still writable, so it can probably win the next election. |
