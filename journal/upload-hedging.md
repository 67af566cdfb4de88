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

## Safeguards

- The window also takes the latencies of requests that lost their race. Otherwise hedging would lower its own threshold.
- The delay is at least 50 ms (epoch-close.md). On a fast store, the tail is the process's own queueing.
- A failed upload empties the token bucket, so a store that throttles gets no extra load.
- Objects above 1 MiB are neither hedged nor sampled.

A process needs 16 samples before it hedges, so one with a single writer does not hedge in its first 16 epochs.
