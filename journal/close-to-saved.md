# From close to saved

## Problem

With storage latency, three uploads in sequence (data; manifest and ledger entry; manifest list) put about 300 ms before
the commit call. On a shared table an epoch then waited for the table's next commit.

Real-process figures are single runs with seed 1 on the default store, each on 8 cores of an idle 32-core machine, four side by
side. They last 60 s (70 s for `shared-table`), so JIT compilation is included, and a p99 is about the slowest epoch. Times are in
ms. The commit "Overlap the uploads of an epoch, with a switch for each change" has a system property for each variant.

## Overlapping the uploads

| `steady` | Variant | Before the call, p50 / p99 | Freshness p50 / p99 | PUT/s |
|---|---|---|---|---|
| A file per process | Neither | 240 / 477 | 997 / 1,684 | 12.0 |
| | Draft reports alone | 205 / 390 | 951 / 1,648 | 12.0 |
| | Prebuilt request alone | 222 / 485 | 959 / 1,756 | 12.2 |
| | **Both** | 160 / 338 | 926 / 1,663 | 11.9 |
| Inline rows | No prebuilt request | 232 / 421 | 964 / 1,717 | 8.0 |
| | **Prebuilt request** | 174 / 342 | 928 / 1,671 | 7.7 |
| | Also hedging 30% of PUTs instead of 10% | 167 / 324 | 922 / 1,586 | 9.2 |

- **A draft is a hint, not half of a report.** A report followed by a confirmation would send fewer bytes, but adds a state to
  lag detection and to the models, and a stager that discards its files under memory pressure would have to retract it.
- **The committer hears of the epoch in the process,** because it runs on the node of a table's only job. A shared table
  would need a third log record per job and epoch to save one PUT latency; that was not built.
- **More PUT hedges** gain 7 ms at the median for 19% more PUTs, and were not adopted.

The target of 130 ms is missed. By the store's distribution, the slowest of four PUTs takes about 65 ms. The rest is CPU time
that was not measured apart on an idle machine: decoding the epoch in the writers, encoding it on the coordinator, and the log write.

## Closing in phase

| `shared-table`, 60 jobs | Freshness p50 / p99 | Close to saved p50 | Commits | PUT/s |
|---|---|---|---|---|
| Each job has its own phase, two commits per interval (a) | 1,139 / 1,950 | 629 | 222 | 203 |
| **In phase, commit at the end of the burst** | 1,039 / 1,796 | 543 | 164 | 201 |
| Also hedging 30% of PUTs | 1,015 / 1,718 | 512 | 160 | 235 |

(a) This run reported 1,202 violations, whose text was not kept. The probable cause is that the checker then took the history
guard's parentless snapshot for a commit to `main`. A repeat with the corrected checker, on a loaded machine, had none, and gave
1,174 / 2,001.

commit-scheduling.md rejected this because 24,000 uploads would start at once; there are now a few per job. I expected one commit a
second, and got two: some job misses nearly every burst, and its 1.7% of the events set the p99. It waited half an interval
for the next commit, and now waits a quarter. That last change was not measured by itself.

One manifest per commit was not built. It would save 60 of 200 PUTs a second, but every file description would have to reach the committer.

## The manifest list of a shared table

The report's `epoch_steps_ms` showed where `shared-table` waits: the median job is prepared about 180 ms after the close, the slowest of
60 after 285 ms, and the call arrives after 350 ms. So the slowest of 180 PUTs decides, and then the whole table waits for one more, the manifest list's.
This scenario had also become about 55 ms slower than release 0.2.0 (s3-client.md).

Each column is one machine of 8 cores and one seed, with runs of 80 s in a rotated order. Each cell has the median time until the call arrives, and
then freshness p50 / p99. The commit "Add switches for a duplicate manifest list PUT and for earlier hedges" has the variants.

| Variant | Seed 8 | Seed 10 | Seed 14 | Seed 6 | PUT/s |
|---|---|---|---|---|---|
| Release 0.2.0 | 291; 1,023 / 1,665 | 301; 1,092 / 1,803 | 284; 1,029 / 1,660 | 331; 1,050 / 1,675 | 201 |
| Neither | 330; 1,068 / 1,684 | 358; 1,098 / 1,892 | 352; 1,120 / 1,776 | 440; 1,168 / 1,805 | 201 |
| **The list is sent twice at once** | 296; 1,016 / 1,636 | 336; 1,068 / 1,800 | 313; 1,051 / 1,688 | 367; 1,081 / 1,710 | 202 |
| Also hedging PUTs at the 75th percentile | 321; 1,025 / 1,615 | 328; 1,077 / 1,776 | 291; 1,031 / 1,660 | 357; 1,095 / 1,768 | 226 |

The duplicate costs $0.43 a day for each commit a second. The earlier hedges cost $10 a day for no consistent gain, and were not adopted. The target of
880 ms needs fewer PUTs on the path, not faster ones.

## Hedging

`epochsink simulate latency`, 6 runs of ten minutes (3 for the fast catalog), with polling, freshness in seconds:

| Change | Store | Before | Calls/s | After | Calls/s |
|---|---|---|---|---|---|
| A hedge needs an expected gain of 30 ms | 90 / 250 ms, `--swap-last` | 0.64 / 1.16 | 1.22 | 0.64 / 1.16 | 1.01 |
| The hedge delay is at most 600 ms | 1.5 / 10 s | 1.53 / 3.93 | 1.23 | 1.28 / 3.12 | 1.74 |
| Rare probes until a hedge has overtaken | 300 ms / 2 s, serialized | 0.79 / 2.43 | 1.03 | 0.78 / 2.32 | 1.00 |
| Hedge at the 25th percentile instead of the 35th | 300 ms / 2 s | 0.72 / 1.40 | 1.43 | 0.71 / 1.35 | 1.56 |

The last row came after all real-process runs of this entry. Without polling it raises the calls from 1.89 to 2.16 a second.

**The serialized store's seed 2** gave 3.43 s against a floor of 3.05 s in version 0.1.0, and did so again when repeated. The catalog's
history shows 13 hedges in 107 s: the 8 initial tokens, and probes at 36, 41, 52, 69 and 104 s. The probe at 36 s drew the run's
longest latency, 2.64 s, and the next epoch waited for it and then for its own call. Probes now start after a minute. Any probe can
still draw a long latency, so this lowers the probability and does not remove it.

| p99 on real processes, 100 s, 4 cores each | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `steady-serialized` | 3,330 | 2,652 | 1,974 | 2,122 |
| Its floor | 3,107 | 3,054 | 2,118 | 2,494 |
| `slow-store` | 3,088 | 3,562 | 3,512 | 3,324 |
