# The runs behind the figures of 0.5.0

Each set ran on a new AMD EPYC virtual machine with 32 cores and nothing else. The baseline is 050b361a. The two commits alternated, the baseline first, with seeds 71, 72 and 73, and each used its own harness.
A set's commands ran at the same time, under `taskset` on the listed cores, so they shared caches and memory bandwidth. `bench` had `--seed N --store-directory /dev/shm`, and checked every row. No run is omitted.

Times are seconds. "Excess" is the simulator's p99 in ms, "rounds" are unexplained rounds, and RSS is that of the largest writer in MiB.

## Set 1, at 187fc391

| Cores | Command |
|---|---|
| 0-3 | `bench kafka-live --set start_delay=10s --duration 150s --set warmup=100s` |
| 4-9 | `bench steady --duration 125s --set warmup=25s` |
| 10-15 | `bench steady-large-records --duration 125s --set warmup=25s` |
| 16-19 | `CompactionBenchmark generator 1980000 2200` with `-Xmx8g -Drepeats=5` and the launcher's collector options. Its simulator had cores 0-3, during the warm-up of `kafka-live`. |
| 20-31 | `bench benchmarks/kafka-rate.yaml --set cluster.cores=4 --set events_per_second=N`. N rose by 15% after a sustained run, and fell otherwise. |

No run had a violation or an unexplained round. The host withheld 4, 1 and 1 CPU seconds from the baseline's runs, and 1, 6 and 1 from the others.

| Scenario | Commit | Seed | Freshness p50 / p99 / max | Cores of writers; coordinators | Writers' µs per event | RSS | Excess |
|---|---|---|---|---|---|---|---|
| `kafka-live` | Baseline | 71 | 0.95 / 1.62 / 1.92 | 0.85; 0.65 | 25.9 | 580 | 10 |
| | | 72 | 0.87 / 1.49 / 1.64 | 0.85; 0.60 | 25.7 | 542 | 7 |
| | | 73 | 0.94 / 1.58 / 1.77 | 0.85; 0.65 | 25.9 | 538 | 7 |
| | 0.5.0 | 71 | 0.98 / 1.67 / 1.98 | 0.31; 0.60 | 9.4 | 598 | 7 |
| | | 72 | 0.90 / 1.54 / 1.74 | 0.31; 0.59 | 9.4 | 630 | 7 |
| | | 73 | 0.91 / 1.56 / 1.73 | 0.27; 0.54 | 8.2 | 627 | 7 |
| `steady` | Baseline | 71 | 0.83 / 1.46 / 1.77 | 0.54; 0.42 | 16.4 | 196 | 10 |
| | | 72 | 0.80 / 1.40 / 1.68 | 0.48; 0.36 | 14.5 | 195 | 8 |
| | | 73 | 0.82 / 1.42 / 1.64 | 0.50; 0.39 | 15.2 | 194 | 6 |
| | 0.5.0 | 71 | 0.82 / 1.44 / 1.71 | 0.49; 0.38 | 14.9 | 201 | 7 |
| | | 72 | 0.80 / 1.43 / 1.61 | 0.51; 0.41 | 15.5 | 196 | 10 |
| | | 73 | 0.81 / 1.43 / 1.68 | 0.50; 0.39 | 15.2 | 193 | 8 |
| `steady-large-records` | Baseline | 71 | 0.86 / 1.47 / 1.84 | 0.83; 0.69 | 25.1 | 359 | 11 |
| | | 72 | 0.82 / 1.41 / 1.64 | 0.71; 0.59 | 21.5 | 373 | 7 |
| | | 73 | 0.83 / 1.46 / 1.64 | 0.75; 0.64 | 22.7 | 332 | 7 |
| | 0.5.0 | 71 | 0.84 / 1.45 / 1.78 | 0.71; 0.60 | 21.5 | 357 | 7 |
| | | 72 | 0.81 / 1.42 / 1.64 | 0.72; 0.61 | 21.8 | 323 | 8 |
| | | 73 | 0.84 / 1.48 / 1.73 | 0.72; 0.61 | 21.8 | 314 | 9 |
| Kafka at 400,000/s, not sustained | Baseline | 71 | 3.41 / 47.12 / 48.20 | 2.83; 0.36 | 7.5 | 873 | 130, overloaded |
| 348,000/s | | 72 | 0.91 / 1.57 / 1.76 | 2.27; 0.33 | 6.5 | 587 | 8 |
| 400,000/s | | 73 | 1.19 / 1.98 / 2.38 | 2.73; 0.38 | 6.8 | 820 | 9 |
| 529,000/s | 0.5.0 | 71 | 0.98 / 1.65 / 1.82 | 2.19; 0.34 | 4.2 | 1,061 | 10 |
| 608,000/s, not sustained | | 72 | 1.20 / 19.17 / 19.91 | 2.55; 0.37 | 4.2 | 1,359 | 10 |
| 529,000/s | | 73 | 1.03 / 1.70 / 2.50 | 2.17; 0.33 | 4.1 | 1,077 | 10 |

In the first minute of `kafka-live`, writer and coordinators together used 1.45, 1.34 and 1.36 cores in the baseline, and 0.82, 0.82 and 0.83 in 0.5.0.
At 608,000/s the median freshness did not grow and 606,000/s were saved, so only the p99 failed. Its cause was not traced.

| Final task, repeats 1 to 5 | µs per row | Time |
|---|---|---|
| Baseline, serial collector | 11.78, 9.43, 7.58, 7.53, 6.79 | 19.6, 16.3, 15.6, 15.7, 14.5 |
| | 9.17, 6.49, 6.08, 5.64, 5.41 | 14.8, 12.6, 13.1, 12.6, 12.1 |
| | 9.32, 7.10, 5.91, 5.82, 5.60 | 14.8, 12.9, 12.6, 12.9, 12.3 |
| 0.5.0, G1 | 9.63, 6.27, 5.89, 5.43, 5.11 | 6.8, 4.4, 4.3, 4.2, 3.8 |
| | 10.73, 6.92, 5.71, 5.25, 6.48 | 7.5, 4.6, 4.5, 4.0, 4.4 |
| | 10.08, 6.61, 5.89, 5.35, 6.37 | 6.8, 4.5, 4.5, 4.0, 4.3 |

This benchmark does not compare the rows that it writes. With the serial collector, 0.5.0 [took 4.9 µs](parallel-compaction.md) on another machine.

## Set 2, at 167e05fc

| Cores | Command |
|---|---|
| 0-23 | `bench fleet-small-real --duration 100s --set start_delay=20s` |
| 24-31 | `bench kafka-backlog --set start_delay=45s --duration 15s`, and then `bench-sources --sources avro --record-bytes 500 --backlog-mib 4096` |

No completed run had a violation or an unexplained round. The host withheld 8, 2 and 3 CPU seconds from the baseline's runs, and 14, 2 and 7 from the others.

| `fleet-small-real` | Seed | Freshness p50 / p99 / max | Cores of writers; coordinators; compactor | All cores in the first minute | Live files | MB/s uploaded | RSS; the compactor's | Excess |
|---|---|---|---|---|---|---|---|---|
| Baseline | 71 | 1.10 / 1.85 / 2.56 | 6.97; 1.64; 2.50 | 14.5 | 1,550 | 144 | 806; 2,251 | 64, overloaded |
| | 72 | 1.05 / 1.73 / 2.39 | 6.41; 1.56; 1.69 | 12.6 | 1,730 | 141 | 792; 1,643 | 27 |
| | 73 | 1.06 / 1.83 / 2.39 | 6.42; 1.55; 1.68 | 12.9 | 1,687 | 142 | 779; 1,650 | 30 |
| 0.5.0 | 71 | 1.00 / 1.72 / 2.23 | 5.07; 1.67; 1.55 | 12.1 | 674 | 139 | 865; 7,229 | 31 |
| | 72 | 0.97 / 1.63 / 2.07 | 4.80; 1.55; 1.44 | 11.1 | 801 | 139 | 860; 8,948 | 26 |
| | 73 | 0.98 / 1.64 / 2.35 | 5.16; 1.66; 1.44 | 11.7 | 648 | 135 | 791; 6,438 | 28 |

| Backlogs | Seed | JSON per core-second: whole; second half | JSON per second: the same | RSS | Excess | Avro per core-second; per second |
|---|---|---|---|---|---|---|
| Baseline | 71 | No result | | | | 208,183; 244,780 |
| | 72 | 140,130; 195,307 | 170,819; 189,057 | 1,117 | 9 | 207,890; 235,849 |
| | 73 | 142,973; 195,042 | 170,137; 193,481 | 939 | 8 | 207,259; 242,485 |
| 0.5.0 | 71 | 150,882; 213,940 | 286,978; 265,500 | 1,725 | 7 | 226,134; 375,585 |
| | 72 | 170,908; 226,613 | 366,939; 426,938 | 2,089 | 5 | 230,485; 386,527 |
| | 73 | 147,090; 216,892 | 327,127; 393,225 | 1,951 | 6 | 225,903; 380,445 |

The baseline's first JSON run had saved its rows after 69 s, and was stopped during the check by the script's timeout of 150 s. `bench-sources` checks only the row count.

A backlog costs about 4.6 µs per record, which is no less than the live load of set 1 at 529,000/s. It [passes through the disk](kafka-fetch-client.md#still-open); these runs were not profiled.

## Set 3, at 62c29f40

| Cores | Command |
|---|---|
| 0-21 | `bench zone-loss --duration 68s --set start_delay=18s --set warmup=15s`, with other `faults`: kills of one of `job_writers` at 20 s and of the committer at 28 s, each for 3 s; the zone at 39 s, for 8 s; all coordinators at 58 s |
| 22-27 | `bench slow-node --duration 80s`, with its faults at 12 s and 50 s, each for 28 s |
| 28-31 | `bench throttled-catalog` |

No completed run had a violation, an unexplained round or an eviction. The host withheld **234**, 2 and 6 CPU seconds from the baseline's runs, and 24, 6 and 1 from the others.
The baseline's first run of the pool was stopped by the script's timeout of 170 s before it wrote a report, so its verdict is unknown.

| The pool | Seed | Stall: writer; committer; zone; all coordinators | Freshness p50 / p99 / max | Cores | RSS | Excess |
|---|---|---|---|---|---|---|
| Baseline | 72 | 1.68; 2.99; 4.51; 10.02 | 1.38 / 9.02 / 11.67 | 15.3 | 947 | 47 |
| | 73 | 1.76; 3.04; 5.41; 11.54 | 1.41 / 10.37 / 12.50 | 16.5 | 916 | 54, overloaded |
| 0.5.0 | 71 | 2.12; 2.39; 4.07; 8.77 | 1.48 / 7.64 / 11.16 | 15.9 | 1,013 | 55, overloaded |
| | 72 | 2.32; 2.86; 5.14; 7.20 | 1.27 / 6.49 / 7.73 | 14.2 | 965 | 46 |
| | 73 | 1.86; 2.84; 4.47; 8.24 | 1.29 / 8.14 / 12.27 | 13.8 | 1,036 | 50 |

| | Seed | Slow committer: settled p50; stall | Slow writer: the same | Excess | Throttled catalog: freshness p50 / p99 / max | Stall | Excess |
|---|---|---|---|---|---|---|---|
| Baseline | 71 | 1.07; 5.54 | 1.38; 2.11 | 15 | 3.44 / 33.36 / 42.11 | 41.26 | 42 |
| | 72 | 1.97; 2.60 | 0.99; 2.02 | 13 | 3.15 / 23.09 / 28.59 | 22.10 | 7 |
| | 73 | 1.85; 2.45 | 0.95; 2.01 | 8 | 3.23 / 30.56 / 37.98 | 34.10 | 10 |
| 0.5.0 | 71 | 1.08; 2.45 | 1.00; 2.10 | 10 | 2.09 / 7.65 / 10.95 | 8.04 | 21 |
| | 72 | 0.94; 3.22 | 1.05; 1.77 | 7 | 2.30 / 7.25 / 9.66 | 8.59 | 10 |
| | 73 | 0.91; 1.99 | 0.95; 1.83 | 7 | 2.30 / 8.59 / 12.40 | 10.87 | 7 |

The slow writer process was never evicted, and the baseline meets that target in two seeds, so these runs show no gain for it.

Sets 1 and 2 precede f027263e and ea921277, which fix the Kafka fetcher and the log, and were not repeated after them.
