# The commits of a shared table

## Problem

One job had a freshness of 0.86 / 1.49 s (p50 / p99), and 60 on one table 1.08 / 1.72 s. Their median job was prepared after 180 ms and the slowest after
285 ms, and the commit waited for the slowest. In the fleet, jobs became prepared between 300 and 900 ms.

## Policies

A throwaway event model compared the policies: 60 jobs, 2,500 epochs, the default store's latencies, and no CPU limit. In the *burst*, staging takes
110 ms (p99 190), then three parallel PUTs and a log write. In the *spread* it takes 320 ms (p99 800). Times are in ms.

| Policy | Burst: freshness | Calls/s | Spread: freshness | Calls/s |
|---|---|---|---|---|
| Wait for the end of the burst; 250 ms between commits | 1,041 / 1,693 | 1.9 | 1,375 / 2,224 | 3.0 |
| Alone: the first manifest list takes no time | 1,017 / 1,675 | 1.9 | 1,364 / 2,198 | 3.0 |
| Alone: a successor is built during the call | 1,044 / 1,699 | 1.9 | 1,366 / 2,214 | 3.1 |
| Alone: late jobs follow at once | 1,045 / 1,698 | 1.9 | 1,329 / 2,092 | 4.4 |
| Alone: a hedge after 43 ms if jobs have become ready | 1,042 / 1,696 | 2.0 | 1,332 / 2,150 | 4.6 |
| Alone: the first request is sent twice | 984 / 1,592 | 2.7 | 1,319 / 2,185 | 3.9 |
| Start at 75% of the jobs or after 125 ms; late jobs follow at once | 1,013 / 1,724 | 3.0 | 1,281 / 2,110 | 5.1 |
| And the hedge after 43 ms | 963 / 1,640 | 3.9 | 1,207 / 1,988 | 8.7 |
| And the duplicate | 924 / 1,556 | 5.5 | 1,176 / 1,963 | 10.8 |
| That, and a successor built during the call | 918 / 1,533 | 5.5 | 1,156 / 1,931 | 11.6 |
| **That, and twice the polls, overlapping** | 906 / 1,529 | 5.4 | 1,156 / 1,935 | 10.7 |

- I expected the early start to give most of the gain. Alone it makes the p99 worse: the late jobs wait for a whole commit. It pays together with hedges that carry them.
  Starting with the first ready job was worse than waiting (1,068 / 1,775).
- A successor needs an expected view of the table for each racing request, and a manifest list for each, for 6 to 20 ms. It was not built.
- A list that is stored before PREPARED needs a message between nodes for each job, and serves only the request that has exactly those jobs. It was not built.
- Without hedging, an early start cost 80 ms in the burst, and with serialized calls 30 ms. So the committer is *eager* only while it has more hedge tokens than
  two overtakes give, and otherwise schedules as before. A serializing catalog can receive a request and its duplicate in either order, so a call now overtakes only
  one that was sent 100 ms earlier.
- A hedge with other jobs is another request, with its own snapshot id and list. `models/shared_table.pml` covers their race.

## On real processes

`shared-table`, 80 s, with all 12 processes on one idle machine of 8 cores. Each figure is one run.

| | Seed 1 | Seed 2 | Calls | PUT/s | Serialized, seed 1 | Calls |
|---|---|---|---|---|---|---|
| Before | 1,100 / 1,800 | 1,149 / 1,833 | 177 | 203 | 1,234 / 2,845 | 119 |
| Eager | 1,027 / 1,699 | 1,057 / 1,792 | 433 | 207 | 1,260 / 2,882 | 119 |

Repetitions of the eager runs gave medians of 1,019 to 1,036. The further manifest lists cost $2 a day, and the coordinators use 0.1 cores more.

The doubled polls came after these runs and the two tables below. With seed 2 they cut the time from applied to seen from 68 to 43 ms, and freshness from 1,036 / 1,732 to 989 / 1,692.
With seed 1 it went from 62 to 38 ms, and from 1,023 / 1,660 to 964 / 1,610. Those runs also prepared their epochs 14 and 38 ms earlier, which polls do not explain.
Without hedging and polling, seed 1 had 1,407 / 3,121 before, and 1,393 / 2,873 afterwards.

| Step of the median job | After the close | Its own time | Its bound on this store |
|---|---|---|---|
| Reports are in | 92 | 92 | A round trip and the encoding |
| Rows, manifest and ledger entry are stored | 208 | 116 | 58: the slowest of three PUTs |
| Prepared | 232 | 24 | 5: one log write |
| The request starts | 268 | 36 | 0 |
| Its list is stored, and the call is sent | 313 | 45 | 19: the faster of two PUTs |
| Applied | 429 | 116 | About 70 with two calls at once |
| A load has shown it | 476 | 47 | 10: half a load |
| Committed | 491 | 15 | 5 |

## The log

A node already has one entry in flight, and puts all records that arrive meanwhile into the next. A flush took 0.8 ms, so the 24 ms are thread handoffs while all jobs use the CPU. None
of these was adopted:

| Variant | Stored to prepared, median job / slowest | Seen to committed | Coordinators' cores |
|---|---|---|---|
| As it is | 24 / 13 | 15 | 1.98 |
| Two entries in flight | 22 / 11 | 14 | 1.92 |
| No separate heartbeat channel | 30 / 19 | 16 | 1.97 |
| No commit-index entries; the leader wakes its appenders instead | 22 / 79 | 54 | 1.87 |
| The optimizing compiler, after 50 s | 37 / 23 | 23 | 3.44 |

Half of the committer's event loop went to comparing every job with the table after each entry. A job in its steady state now keeps its plan while its state and the view are unchanged.

## Metadata

Each snapshot had two summary keys for each of its jobs. With 600 jobs, the 54 snapshots that are always kept would take about 3.7 MB.

| Option | Result |
|---|---|
| Keep fewer snapshots | Corrections and incremental readers need the consecutive ones. |
| Move the epochs to the manifest list's header | Constant, but the audit and the report of a rollback would read every list. |
| Pack the epochs in every table | Saves about 1 KB a snapshot with 60 jobs, and breaks every query of those keys. |
| **Omit the source times above 16 jobs, and pack the epochs above 100** | With every job in every snapshot and random names: 557 KB for 60 jobs in 164 snapshots, and 706 KB for 600 jobs in 69. |

On real processes, 600 jobs had 581 KB after 80 s, without the hourly history. They saturated the 8 cores, and had a freshness of 4.7 / 12.5 s.

One manifest for each node or commit would save 60 of 200 PUTs a second. It was not built: the ledger, the audit and orphan removal identify an epoch by its own manifest, and
a job would again wait for others. The list stays short because the merge of a backlog skips the files. It still grows if the final encoding lags, by one manifest for each merge.
