# Hedging and polling commit calls

## Problem

A commit call has a median of 300 ms and a p99 of 2 s, and its tail was most of the freshness p99: 2.4 s at the
`baseline` commit. Racing a second pinned request cuts the tail where calls overlap, and adds to the queue where the
catalog serializes them. The committer is not told which kind it faces.

All figures here come from `epochsink simulate latency`, which runs the production state machines in simulated time,
with a few milliseconds per message and no CPU cost: 12 runs of ten minutes (4 for 60 jobs), freshness p50 / p99 in
seconds. docs/performance.md has the figures of real processes.

## Each policy by itself, one job

With the hedge delay at the 30th percentile of recent latencies:

| Hedging | Polling | Independent | Calls/s | Serialized | Calls/s |
|---|---|---|---|---|---|
| off | off | 0.93 / 2.45 | 0.99 | 0.94 / 2.72 | 0.99 |
| off | on | 0.76 / 1.96 | 1.00 | 0.79 / 2.40 | 0.99 |
| always | off | 0.85 / 1.60 | 1.99 | 1.29 / 5.32 | 1.63 |
| always | on | 0.73 / 1.39 | 1.45 | 1.06 / 4.95 | 1.50 |
| adaptive | off | 0.86 / 1.61 | 1.99 | 0.95 / 2.78 | 1.02 |
| adaptive | on | 0.73 / 1.40 | 1.45 | 0.79 / 2.48 | 1.03 |

Unconditional hedging does not diverge in a serialized store, as a model with fixed epochs predicts, because epochs
lengthen. It still doubles the p99. All three modes are behind `--hedging`.

## How the committer learns

Comparing latencies with and without hedges needs hundreds of samples of so wide a distribution. Order needs few: a
catalog that serves one call at a time never answers a later call before an earlier one, and where calls overlap about
40% of hedges do overtake. So a hedge costs one unit of credit and an overtake earns six. A serialized store drains the
initial 8 units and then sees one probe per 32 s, which costs 2 to 3% of p99 above. With a 1.5 s median the same probes
cost 16% (16.0 against 13.8 s), because each one queues a longer call; the probe interval should probably grow with the
latency.

## Polling

The simulator applies a request at a uniform point within its call, so a read can see a commit long before its reply.
A real catalog may apply it at the very end. With `--swap-last` polling gains nothing (0.85 / 1.61 either way), and the
same credit rule then cuts reads from 3.7 to 1.05 a second. The gain from polling is therefore as conditional as that
from hedging, and docs/performance.md gives figures without it too.

| Hedge delay, as a percentile | 20 | 30 | 40 | 50 |
|---|---|---|---|---|
| p99, and calls/s, with polling | 1.35, 1.62 | 1.40, 1.45 | 1.44, 1.35 | 1.49, 1.26 |
| Without polling | 1.53, 2.33 | 1.61, 1.99 | 1.66, 1.79 | 1.71, 1.60 |

The default is 35, which stays under 2 calls per epoch even where polling is useless. Two, four and eight polls per hedge
delay gave a p50 of 0.75, 0.73 and 0.72 for 2.2, 3.7 and 6.8 reads a second; the default is four.

## Sixty jobs on one table

Another client commits every 20 s and retries until it lands; the last figure is its calls per commit.

| Variant | Independent | Calls/s | Other client | Serialized | Other client |
|---|---|---|---|---|---|
| Commit as soon as any epoch is ready | 0.83 / 1.54 | 7.2 | 2.3 | 1.40 / 4.24 | 5.5 |
| All jobs close at the same instant | 0.88 / 1.59 | 2.6 | 1.4 | 1.28 / 4.18 | 3.1 |
| At most 3 commits per interval (a) | 0.89 / 1.63 | 3.9 | 1.8 | 1.19 / 3.68 | 2.1 |
| **At most 2 commits per interval** (a) | 0.97 / 1.80 | 2.7 | 1.5 | 1.21 / 3.59 | 1.9 |

(a) Together with waiting for the previous reply in a serialized store; the two were not measured apart.

Polling at first made the serialized case worse (4.24 against 4.12, and 5.5 calls for the other client against 2.5). The
committer saw its commit early and queued the next request behind its own call, where that request missed later epochs
and always got ahead of the other client. It now waits for the reply when hedging has no credit.

Closing all jobs at once was dropped because 24,000 uploads would start in the same millisecond. Spacing commits costs
0.14 s at the median, and is needed anyway: against a fast catalog, 60 jobs would add 60 snapshots a second.

## Pipelining

A pipelined call sends epoch N+1 on top of N's unconfirmed snapshot, so it needs a window of two unsaved epochs. Commit
5d34f28 has it in the production committer, against the simulated store only (`-Depochsink.pipelining=WAIT` or `RESEND` in
`EPOCHSINK_JAVA_OPTS`); the next commit removes it. A pipelined request that reaches the compare-and-swap before its base
does loses, and pays its whole latency. `WAIT` treats it as the first call on its base, and `RESEND` sends another as soon
as the base is confirmed.

| Store | Other policies | No pipelining | `WAIT` | `RESEND` |
|---|---|---|---|---|
| 300 ms / 2 s, independent | None | 0.93 / 2.47 | 0.93 / 2.34 | 0.93 / 2.26 |
| | Defaults | 0.74 / 1.42 | 0.74 / 1.42 | 0.74 / 1.42 |
| The same, serialized | None | 0.94 / 2.70 | 0.96 / 2.78 | 1.00 / 3.48 |
| | Defaults | 0.80 / 2.51 | 0.81 / 2.73 | 0.84 / 3.30 |
| 1.5 s / 10 s, independent | None | 2.57 / 9.86 | 3.47 / 12.03 | 2.42 / 10.52 |
| | Defaults | 1.56 / 4.22 | 1.90 / 4.92 | 1.59 / 4.63 |
| The same, serialized | Defaults | 3.42 / 14.65 | 5.74 / 20.75 | 11.20 / 26.90 |
| 60 jobs, independent | Defaults | 0.96 / 1.73 | 0.97 / 1.76 | 0.96 / 1.77 |
| 60 jobs, serialized | Defaults | 1.15 / 3.19 | 1.21 / 3.73 | 3.05 / 8.71 |

By itself it gains 5 to 9% of p99 in the first store. With hedging a call almost never outlasts an epoch there, so nothing
is pipelined. Everywhere else it loses. The likely causes were not measured apart: the second unsaved epoch makes later
records wait for one more call (journal/epoch-closing.md), and a serialized store queues the extra requests. It was
therefore not built for Iceberg.
