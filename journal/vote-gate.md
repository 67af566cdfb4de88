# The restart vote gate

## Problem

Raft assumes that a disk never forgets. `RestartTest.withoutTheGateAnOldDiskLosesAnAcknowledgedRecord` shows what Ratis does
otherwise: a record is committed on c0 and c1, c1's disk is rolled back, and c1 and c2 elect a leader without the record. A
node cannot tell that its disk is old, so every start has to be treated as a possible loss.

## Options

| Option | Result |
|---|---|
| Refuse all votes until caught up | A whole-cluster restart never elects anyone. Rejected by reasoning. |
| Rejoin under a new peer id | Needs a quorum to change the configuration, and does not cover an old disk. Not built. |
| Floor from any majority of the other voters (the first design) | Right for three voters. For five, the model has two counterexamples, below. |
| Floor from all other voters, or from an open-gated majority with the latest leader | Chosen. |

The two counterexamples, kept as mutations in `models/vote_gate.pml`:

- `NO_LEADER_REPLY`. The node acknowledges an entry, loses it, and asks three followers that lack it. The leader still counts
  the old acknowledgement, gets one more and commits. The floor does not cover the entry.
- `COUNT_GATED_REPLIES`. Two nodes lose their disks, and one counts the reply of the other, which has not yet recovered.

Forcing a new term at every restart would also close the first, at the price of an election per restart. Asking the leader
costs nothing. The price of the second rule is that a whole-cluster restart needs every voter. The way out needs no code: an
empty node under the lost id answers with an empty log.

## May its acknowledgements count?

Yes, once the floor is known and only for leaders of the floor's term or later. Log matching makes each acknowledgement true,
but a node that has forgotten its term would help a deposed leader to commit (`UNGATED_ACKNOWLEDGEMENT`).

## A floor that vanishes

The floor was at first fixed once it was known. If all three voters restart, two take the third's uncommitted entry as their
floor, and the third then loses its disk, no log reaches any floor (`FIXED_FLOOR`). Every complete set of replies since the
start bounds what earlier incarnations acknowledged, so the gate now keeps the lowest. The floor's term is not refreshed,
because a term that followed each candidate's would forbid the vote for it.

## Three voters: one down, another restarted

The restarted node waits for the third, which stops all commits. The alternative counts the node itself toward the majority
if the one peer that answers is an open-gated leader (`COUNT_SELF`). The model has a counterexample with one lost disk. The
reason is general: the peer cannot tell a node that is intact from one that formed a quorum with the third node and was then
rolled back.

The table would survive such a loss of log entries, since `commit.pml` holds with a log that is restored to an earlier
state. But that model has one log, and here the third node can return with a committed log that diverges. Acknowledged
submissions, pauses and deletions, which only the log holds, would be lost, and the node would vote before it has caught
up. So the wait stays. Five voters do not have it.

## What remains assumed

With five voters, a candidate that the node did not reach may still hold its forgotten vote. A candidate drops its votes after
one round, so probes count only from one round (400 ms) after the start (`NO_START_DELAY`). This is a timing assumption: it
fails if a candidate is paused in mid-round and another vote is delayed across the whole restart. Three voters do not need it.

## What Ratis needed

- Pausing elections leaves a follower whose timer has expired as a candidate without a timer, and resuming does not restart it.
  A local vote request for an empty log does, and it is also the only way to raise the stored term.
- A candidate discards votes from empty logs, so the only node with a disk could not be elected. The interceptor omits the last
  entry from vote replies; the gate has made the stronger check.
- Raft messages do not name a cluster, so they are accepted only from ids whose probes carry the same cluster UUID.

## Wrong guesses

- The first design kept the gate open across an in-process restart of Ratis, since the disk had not changed. The first real such
  restart followed dropped writes (`raft-member.md`), so the gate now closes again.
- The first model reported a violation that was an error in its invariant: a late winner of term 2 need not hold an entry of term
  1 that was committed only in term 3.
- The first model was too large (no result in 60 s for three voters). Committing in the step of the last acknowledgement, and
  forgetting the floor when the gate opens, brought it to 2 to 6 million states.
- Two losses among five voters is still too large to finish. Confining the losses to after the first commit gave 10.5 million
  states, but hid the counterexample of `COUNT_GATED_REPLIES` as well, so that bound was dropped.
- The voters were taken from the current replies. A node whose old disk listed it as the only voter therefore lowered its floor to its
  own log once its peers fell silent. It now keeps the configuration of the most recent log that it has heard of.
