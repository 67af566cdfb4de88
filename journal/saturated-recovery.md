# Recovery on saturated machines, and the restart of all coordinators

## The cause

Catching up caused session timeouts, new rounds and elections. `saturated-recovery` on 8 cores did not reproduce that with
release 0.1.0; on 3 cores it did. The guess was busy event loops. The JVMs' safepoint logs showed pauses of up to 2.5 s, and
the longest were not collections but the `Cleanup` safepoint that HotSpot can request every second. A safepoint waits until
each runnable thread has been scheduled, and stops the heartbeat thread meanwhile. The pauses were not attributed to
processes, and the harness's own JVM, which carries the proxied links, has the same flags, so some of the effect may be its.

| Change | Evidence |
|---|---|
| The periodic safepoint every 60 s | The longest safepoint of any process fell from 2.55 to 0.37 s, with the other changes, on 3 shared cores. |
| Only the C1 compiler in coordinators | With a restart of all three every 12 s, they used 1.9 cores instead of 4.2, with the other changes. `failover.md` found C2 a tenth cheaper over six minutes; that price is now accepted. |
| A process that was just late, or returns after a timeout, has three times the timeout for 15 s | `RecoveryTest`: five pauses of 3 s open no round. If it is then lost, detection takes 4.5 s. |
| Standbys that arrive within 1.5 s of each other are admitted together | `RecoveryTest`: five processes over 5 s take one round. |
| A round's first epoch has at most 4 MB, and its close does not read a source's backlog | One cold core had needed over 10 s for it. Not measured alone. |
| Lower priority for encoder threads | Rejected by reasoning: a safepoint would wait for them even longer. |

## The restart of all coordinators

| Delay | Change |
|---|---|
| Ratis uses its first election timeout until it has had a leader, and ours was a fixed 2 s, so that elections could be paused in time. | It is set to the normal range once they are paused. That also restores the bound on an election round that the vote gate assumes. |
| A node refused streams until it was ready, so writers were in a backoff of up to 1 s. | It holds a stream for up to 4 s. |
| The first table load connected to the catalog. | The node connects during the election. |

## Results

One run each, on cores of an otherwise idle 32-core machine, with other runs on the other cores. No run had a violation.
The changes were not measured apart, and "now" also has staging groups.

| Scenario | Figure | Release 0.1.0 | Now |
|---|---|---|---|
| `saturated-recovery`, 8 cores | Stall, including 15 s of faults | 22.7 s | 20.8 s |
| | End of the faults until every earlier event is saved | 8.1 s | 5.3 s |
| `saturated-recovery`, 3 cores | Stall, including 15 s of faults | 40.4 s | 26.1 s |
| | End of the faults until every earlier event is saved | 25.8 s | 13.1 s |
| | Session timeouts; rounds and leaders beyond the one that recovery needs | 14; 1 and 2 | 0; 0 and 0 |
| Three coordinators of one job killed four times, 8 cores | Stall median / worst | 4.9 / 7.9 s | 3.6 / 5.8 s |

In both versions the worst restart was the first. What remains of `saturated-recovery` includes the start of nine JVMs at once.

## Machines that are lost one after another

A job whose machines lost power over 6 s opened nine rounds, which looked like waste. In the simulation, 57 of a job's 60 machines were
lost evenly over 6 s, and returned at once or over 6 s, with three seeds for each kind of loss:

| Loss | Rounds | Epochs saved in those 6 s | Next save after them | Rounds for the return |
|---|---|---|---|---|
| Silent | 4 | 0 | 1.8 to 2.0 s | 1 |
| Connections are reset | 53 to 54 | 6 | 0.9 to 1.0 s | 1 |

An epoch needs every member, so nothing can be saved while one is silent and not yet timed out; the last timeout alone takes 1.5 s. The
rounds add nothing to that stall, and with resets they keep the job saving. Waiting for the losses to end would add its quiet period to both
cases, so it was not built. The simulation does not charge for the CPU time of a round.

## What remains is the start of JVMs

One run each, on one idle 8-core machine, with no violation. The second scenario kills all three coordinators of 60 jobs twice.

| Build; each row adds a change | `saturated-recovery`: stall after the 15 s of faults | All coordinators: time to the first save |
|---|---|---|
| Before | 6.5 s | 6.0 and 6.1 s |
| A valid class data archive; the catalog connection starts before Raft | 6.5 s | 5.8 and 4.7 s |
| An earlier coordinator warm-up; a first epoch of 1 MiB | 7.4 s | 5.7 and 5.8 s |

A `.pom` file on the class path had made the JVM reject the coordinators' archive without a message. That is fixed, and `LauncherIT` checks it. The other
changes showed no gain, since the machine's cores are the limit, and were dropped. They were not measured with a machine for each node.
Starting nine JVMs takes 2.5 to 3 s, and the cold writers' first epoch 1.8 to 2.3 s. The target of 5 s is missed.
