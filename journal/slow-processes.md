# Processes that are slow but alive

## Problem

A committer that ran for 100 ms of each 500 kept its work, and the median freshness of all 60 jobs stayed at 2.3 s. The failure detectors react to silence only.

## Options

| Observation | Verdict |
|---|---|
| The time that a node's epochs or a process's reports take | It depends on the job, its store and its backlog, so peers are not comparable. Moving work for it would start a [loop](feedback-loops.md). |
| The round trips of probes and heartbeats | They cannot tell which end is slow, or a distant zone from a slow process. |
| The delay of the process's own periodic timer (chosen) | No wait for the store changes it, and it means the same in every process. |

`PauseMeter` gives the share of the last seconds in which a timer was over 50 ms late. `SlowProcessPolicy` compares these among the coordinators, and among the processes
of a pool. A coordinator measures on the thread of its Raft probes, so that a long event of a job does not count.

## Results

`slow-node` with faults of 25 s, one run on a loaded machine: the coordinator was marked after 5 s, and the pool's process after 5 s. The median freshness from 15 s on was 0.92 and 0.94 s, with no violation.

## Limits

- A process that is uniformly slower, but never pauses for 50 ms, is not seen. Nor is a slow disk or network, which have their own rules.
- Writers outside a pool are not moved.
- A pool moves writers only to spare capacity, so a full pool keeps using its slow process.
