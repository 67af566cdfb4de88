# Hedging uploads

## Problem

An epoch is complete when the slowest of its 400 files is stored. With a lognormal PUT latency of median 30 ms and p99
200 ms, the expected slowest takes over 300 ms. Both requests of a race carry the same bytes to the same unique name, so
a duplicate is always safe.

## Options

`HedgingBenchmark` (storage tests): 8 uploaders of 50 files each against the simulator, 100 epochs per line. A duplicate
is sent when a request is older than a quantile of the uploader's last 256 latencies, and another after as long again. A
token bucket limits them.

| Quantile, budget | Slowest file: p50 | p90 | max | Requests per file |
|---|---|---|---|---|
| No hedging | 321 ms | 476 ms | 692 ms | 1.00 |
| 0.95, 7% | 199 ms | 251 ms | 292 ms | 1.05 |
| **0.9, 15% (chosen)** | 170 ms | 201 ms | 212 ms | 1.11 |
| 0.8, 30% | 154 ms | 183 ms | 222 ms | 1.20 |
| 0.7, 50% | 141 ms | 176 ms | 208 ms | 1.32 |

The first 11% of extra requests save 151 ms, and the next 9% save 16 ms. PUTs are the largest part of the storage bill,
so the default stops at the first step. The gain rests on independent latencies, as the simulator draws them; a store
whose slow requests are correlated gives less.

`bench steady-s3 --duration 80s` then had a freshness p99 of 1.78 s (one run, on a loaded machine).

## Extra requests

With a file per process, a duplicate after the 90th percentile comes too late to move the median. Computed from the store's model, for the slowest of 8 PUTs:

| Duplicate after | Median | Requests per file |
|---|---|---|
| Never; the 90th percentile | 93; 92 ms | 1; 1.1 |
| 45 ms | 71 ms | 1.3 |
| 30 ms, the median | 63 ms | 1.5 |
| At once | 47 ms | 2 |

One job pays $3.50 a day for the last row, and 910 processes would pay $390. A process cannot tell the two cases apart: it has 4,100 records a second in one and 2,200 in
the other. So each coordinator node grants a fixed 16 requests a second, divided among its jobs and their processes, and a process lowers its quantile by its
share per file. A budget per job was rejected because its price grows with the fleet, and one per table because 60 jobs can have 60 tables.
The gains are [measured with early staging](early-staging.md#measurements).

A backlog gets no extra requests, nor does a store whose 90th percentile is under 25 ms, or that has failed one of the last 64 uploads.

## Safeguards

- The window also takes the latencies of requests that lost their race. Otherwise hedging would lower its own threshold.
- The delay is at least 50 ms (epoch-close.md). On a fast store, the tail is the process's own queueing.
- A failed upload empties the token bucket, so a store that throttles gets no extra load.
- Objects of 1 to 4 MiB have their own window. Larger ones are neither hedged nor sampled.

A process needs 16 samples before it hedges, so one with a single writer does not hedge in its first 16 epochs.
