# The stall after a coordinator crash

## Problem

With the job's owner killed 20 times in five minutes (`bench coordinator-crash`, 8 cores), the stall was 1.93 s at the
median and 3.47 s at worst, against targets of 1.7 and 3.0 s. The logs showed that detection was not the cause: the dead
node was expired 0.26 to 0.35 s after the kill. But 100 to 400 ms passed between that and the new owner's first log line,
and up to 800 ms more until its first table load. A node that has owned no job has never loaded the commit path's
classes, created a catalog client or encoded a manifest.

## Options

| Change | Stall median / worst (s) |
|---|---|
| None | 1.93 / 3.47 |
| Ten epochs of a private job at start-up, on an in-memory catalog, and one read of a real table | 1.37 / 1.92 |
| The same with the C1 compiler only (two seeds) | 1.61 / 2.00 and 1.42 / 1.74 |

Each row ran on a different machine of the same size, and the machines differ by more than the last two rows do.

The warm-up runs the real state machines instead of touching a list of classes, so it stays complete as the code changes.
It also brought the stalls of a rolling restart from 1.05-2.75 s to 1.10-1.47 s.

C1 looked like a large gain over the first 90 s: 0.75 cores for three coordinators against 1.22. That was the optimizing
compiler's own work. Over six minutes it was 0.81 against 0.74, so the default compiler stays.

The logs also showed an extra round after some failovers. A table's directories were serialized with their getters, in
reflection order, which differs between JVMs, so the new committer saw a changed layout.

## A node that alone cannot reach the store

Raft sees such a node as healthy, so its jobs stalled until an operator drained it. The simple rule, that a node gives up
its jobs when its store calls fail, was rejected without building it: at the end of a general outage the first node to
recover would take every job. `StoreAccessMonitor` therefore has two steps. A node announces that it is failing, and gives up its
jobs only after most others have stayed healthy for five more seconds. In simulation the job moves within 15 s, and 20
general outages move nothing. The probe's read every 2 s also keeps an idle node's connections open.
