# The benchmark's store, and a fair Flink

## Problem

Version 0.1.0 was measured on storage without latency, where it had 0.77 / 1.47 s of freshness and compaction kept up. With
the latency of S3, the same fleet had 7.5 million live files after 8 minutes. The benchmark had hidden the worst problem. A
store with latency but no transfer time would have the opposite fault, and make one large file look free.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the latency lives | A scenario of its own, as `steady-s3` was; the default | The default, also of `table-sim`. Nobody had run `steady-s3` at fleet size. `steady-no-latency` remains, to expose CPU time. |
| When transfer time passes | All at the end; by direction | A request's bytes delay its effect, and a response's bytes delay the reply. The metadata term of a commit precedes the swap, so polling cannot hide it. |
| Leaving the checker out of the bill | Counters by access key; one exempt key | One exempt key. It also exempts the checker from truncated reads, which it would report as damage to the table. |
| Measuring an earlier release | Port the store to its checkout; run its servers under this harness | `cluster.launcher`. Both releases then meet the same simulator and checker, and the upgrade test came from the same key. |
| Floors | With or without the metadata term | Without, so they are about 5 to 15 ms stricter than the calls that a run makes. |

## Flink with a subtask per process

Once epochsink stores a file per process, 400 Flink subtasks are the wrong peer: most of their cost is the 400 files. Seeds 71,
72 and 73, 125 s each on 8 cores of an idle machine:

| `steady` on Flink | Freshness p50 | p99 | Cores |
|---|---|---|---|
| 400 subtasks, 1 task manager | 2.53, 2.60, 2.51 | 4.39, 5.17, 4.31 | 2.61, 2.36, 2.47 |
| 8 subtasks, 8 task managers | 1.71, 1.70, 1.61 | 3.74, 3.89, 3.27 | 1.32, 1.18, 1.22 |
| **8 subtasks, 1 task manager** | 1.57, 1.65, 1.53 | 3.59, 3.95, 3.09 | 0.66, 0.56, 0.60 |

The last row is what docs/performance.md compares with. It takes away the claim of half Flink's CPU time: one JVM with no
replicated state and no compaction uses less than eight writer processes and three coordinators.
