# False failure detections

## Problem

The stall after a silent failure is mostly the timeout that detects it, so shorter timeouts are the cheapest gain. A false
detection costs no record, but it costs a round, and a busy machine is where it happens. The question was whether the
defaults can be halved.

## Busy one-core machines

Three coordinators and three writer processes of 25 writers ran one job at 6,200 events/s. Each process was started with
`taskset` on a core of its own beside two busy loops, so it had at most a third of that core. The 32-core machine was also
running builds, at a load average of 48 to 99. Each setting ran once, for 300 s from the start of the JVMs. Then each
writer process was stopped with SIGSTOP in turn, to time a true detection.

| Session / node / election timeout (ms) | 1500 / 1000 / 200 (default) | 750 / 1000 / 200 | 750 / 500 / 100 |
|---|---|---|---|
| Writer processes timed out by a coordinator | 0 | 0 | 0 |
| Coordinators taken for silent by a writer | 0 | 0, and 1 just after the 300 s | 0 |
| Live coordinators expired | 0 | 0 | 1, at 55 s |
| Raft elections after the first alignment | 0 | 0 | 1, at 54 s |
| Needless rounds | 0 | 2, at 31 and 46 s | 1, at 56 s |
| SIGSTOP until the timeout (ms) | 1412, 1264, 1323 | 724, 780, 669 | 734, 626, 738 |
| Peak RSS of a writer process (MiB) | 115 to 120 | 117 to 127 | 116 to 122 |

- The two rounds of the second column are not due to its setting. Eight writers of a cold JVM missed the report timeout of
  4 s in their first epoch, were excluded, and came back.
- The detection just after that run was of a node that did not own the job, by all three writer processes, during the run's
  only `job status` call. Had the node owned the job, it would have cost a round.
- The false expiry was of the job's owner, and moved the job.

## 400 processes on one machine

`bench steady --set writer_processes=400 --set start_delay=90s` ran for the full ten minutes on the same machine, beside a
second job of 400 writers, with the default timeouts.

| Phase | Load average | Detections |
|---|---|---|
| Start of 404 JVMs, and their first epoch | 150 to 358 | 31 session timeouts within 2 s, 1,444 connections that writers dropped as silent, and 2 extra rounds. The second job lost its owner once. |
| The 600 s of load | 33 to 174 | None of either kind, and no round |

All 19,799,998 events were saved once, with no violation. Freshness was 894 ms p50, 1,622 ms p99 and 2,353 ms at most, and
the overhead 192 ms p50 and 547 ms p99. The writers used 6.5 cores, and the largest had an RSS of 117 MB.

## Decision

The defaults stay. Half the session timeout gains 0.6 s, and only for a silent writer, because a killed process closes its
connection. It caused no false timeout of a writer here, but five minutes of three processes say little about a thousand,
and a coordinator did exceed it once. Halving the coordinators' timeouts failed within a minute.

## The end of the session timeout

A coordinator counted silent heartbeat intervals, so it noticed a timeout half an interval late on average. In the last interval it now sets a
timer. A timer that is over 20 ms late leaves the decision to the next tick, because the node itself may have been paused with batches unread.
`RecoveryTest` checks the bound. On real processes the gain is below the noise of one `pool-loss` run.
