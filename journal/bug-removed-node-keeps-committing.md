# A removed node kept committing

**Found by** model testers of release 0.5.0, on real processes.

**Symptom.** In the minute after `node remove`, the node sent 41 commits and deleted files. It also exported a source lag of 72 s for a job whose lag was 1 s, which pages. The rows were right.

**Cause.** A removed node receives no further record, so its state kept granting it the table. A loss of contact affected only the status.

**Fix.** A node is excluded while it hears no leader, and a peer that answers its probes has one. It then exports no series of jobs or tables, and after 2 s it closes its committers.
If its contact returns, it ends their terms, as after an internal error.

**A first version** closed them after 10 s without contact, whatever the reason. It was replaced before it was merged: every committer would have lost its rewrites in a loss of the quorum, and the removed node ran for five times as long.

**A wrong guess.** The second version asked for a peer with two-way contact, which a removed node lacks. Its unit test passed, and on real processes the node still sent 34 commits.

**Tests.** `ExcludedNodeTest` uses the new method, so it cannot run on the earlier code. The testers' two cases failed before the fix, and pass.

**Cost.** None while the node is in contact.

**Limit.** A node that reaches no peer cannot tell its removal from a lost quorum. It continues, as [any deposed committer](bug-late-commands.md) may.
