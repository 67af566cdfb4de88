# The Raft member: liveness, appends and recovery

Figures come from `MemberBenchmark` in the coordinator's tests: three processes on loopback, 240 records of 10 KB and 64 reads a
second in all. The 32-core machine was shared, with a load average of 25 to 50, so latencies are upper bounds.

## Liveness

Jobs must leave a failed node in about a second, also if it was the leader.

| Option | Why not |
|---|---|
| Ratis's record of each follower's last reply | It exists only on the leader and starts afresh, so a second timeout follows the election. |
| Leases renewed through the log | The same second timeout, and an entry per node and renewal. |
| Probes among the nodes (chosen) | Every voter already knows how long each peer has been silent. The gate needs the same messages. |

Only the probes were built. Time from the signal until both survivors have applied the expiry, in ms, 10 trials in two runs:

| Fault | Median | Range |
|---|---|---|
| `SIGKILL`, follower | 409 | 384-463 |
| `SIGKILL`, leader | 677 | 422-802 |
| `SIGSTOP`, follower | 995 | 952-1,011 |
| `SIGSTOP`, leader | 947 | 919-1,001 |

A paused leader costs no more than a paused follower. Treating refused connections as a crash gains about 0.6 s for a follower.
Starting the election at the first refusal might gain up to 0.3 s for a leader, and was not tried.

False detections: with each member pinned to one core beside two busy loops, for 100 s including a cold start, there was no expiry
and no change of leader, although appends took 170 to 290 ms at the median. The detector's clock advances by at most two probe
intervals per tick, so the node's own starvation is not charged to its peers.

Two faults that tests found:

- If only connections *to* the leader fail, it keeps replicating but nobody can send it a record, and Raft sees nothing wrong. A
  leader without two-way probes with a quorum now steps down and pauses its elections.
- Ratis ignores the higher term in replies from a member that the current leader added as a listener. After its promotion that
  member followed nobody. A leader now steps down for a higher term in a probe.

## Appends

Ratis's clients are not used: its blocking one needs a thread per call, and its asynchronous one was measured earlier to take 3.2 s
to leave a paused leader. Each node keeps one entry in flight, batches what arrives meanwhile, and resends as soon as its own Raft
server knows a new leader. That keeps one node's records in order, and batches grow by themselves when the leader is slow.

| From | Append p50 / p99 | Until applied locally, p50 / p99 |
|---|---|---|
| Leader | 4.2 / 25 ms | 5.1 / 27 ms |
| Follower | 5.9 / 40 ms | 8.7 / 44 ms |

That is the last run. Other runs of nearly the same code gave follower medians of 7, 13 and 19 ms, with the machine's load. A flush
took 0.2 ms, so the time is in thread handoffs; one member used 1.4 cores at this rate, 0.2 of them for compilation. Setting the
appender's minimum wait to 0, and also turning log metadata off, made no visible difference (44, 44 and 43 ms, side by side on the
saturated machine), so both keep their defaults. That comparison should be repeated on a quiet machine.

Own Netty event loop groups made every close wait 2 s, so gRPC's shared ones are used. Closing a leader still takes 3 s while Ratis
waits for its streams; a graceful stop hands the leadership over first.

## A snapshot that overtakes the log

Pausing the leader for 65 s under load was meant to confirm that raising `close.threshold` keeps Ratis open. It closed for another
reason. On waking it had a backlog of writes when the new leader's snapshot arrived, and `syncWithSnapshot` clears the write queue,
including the tasks that roll segments. The log worker then failed, and left an open segment that ended before the snapshot. After
a restart Ratis kept that segment and rejected every entry with "gap between entries", for good. A crash during the installation
can leave the same files.

- The state machine waits for the queue before a snapshot is published. The pause then recovered without a restart, in 3 s (one run).
- Segments that end before the snapshot are deleted at start. The damaged directory then recovered, and `RestartTest` rebuilds it.
- The in-process restart had failed on the directory lock that the closing server still held, and is now retried.
- A log that stops moving while a reachable leader is ahead also causes a restart, for faults that are not yet known.

## Changes of a member's role

`chaos-pool` with seed 317 killed a voter while a listener was being promoted, and no leader was ever ready again. The joint configuration
had that node as a listener and as a voter. A new Ratis leader creates a sender for each voter and each listener, and with the duplicate it
stayed in the leader's role without sending anything, after every restart. A role is now changed by a removal and an addition, so no
configuration has both.

Two related deadlocks were found by reading. Both leave the longest log on a node that cannot be a candidate, while the other nodes' vote
gates wait for it: a leader that has appended its own removal, and a listener that stored an entry before any voter did. The leader now hands
over first, and the gate ignores a listener's entries unless they were applied.

A stress test then killed one node or all within 40 ms of a change, 8 times in each of 24 runs. In 10 runs the node could not be added again:
a leader that is elected in a joint configuration keeps the removed node's sender. It now steps down when that fails a change.
