# Why compactors fell behind on idle cores

## Problem

With 2 million real records a second, 20 compactors of 4 cores used 23 cores where about 44 were needed, and the table reached
92,000 live files. That run did not record what they waited for.

## The planner: not the cause

`RewriteThroughputTest` runs the scheduler in simulated time, with 60 epochs a second, a backlog of ten minutes and twice the needed threads.

| Rows per second | Threads for final files, all busy from 40 s to 560 s | Backlog gone after |
|---|---|---|
| 2 million | 80 | 640 s |
| 20 million | 800 | 640 s |

It did show that the scheduler counted its running tasks once for each planned task. Without that, the larger case took 27 s of real
time instead of 66 s, which would be spent on the committer's event loop.

## Waiting for storage

One task reads, computes and uploads in turn. On the simulator's S3 latencies, with 264,000 rows of 260 compressed bytes in 120 files, after warm-up
(one run, on a busy shared machine):

| Task | One at a time | Three at a time |
|---|---|---|
| Merge | 0.59 cores, 121,000 rows/s | 1.31 cores, 291,000 rows/s |
| Sorted final file | 0.57 cores, 61,000 rows/s | 1.62 cores, 154,000 rows/s |

A compactor ran one task for final files on each core, and at most 8. So 80 cores could give those tasks about 45 with an idle store, and
fewer with the busy store of that run.

| Option | Result |
|---|---|
| Read ahead and upload in the background | Not built. It adds two row groups of memory to each task, and a task is still limited to one connection's rate. |
| Three tasks of each kind for each core, as far as the heap allows | Chosen. The [memory budget](compaction-memory.md) makes it safe. Under a backlog each task takes longer, so a failover discards more work. |

## Suspensions

By reading: one failed task kept a whole compactor without new tasks for 30 s, so occasional timeouts of a busy store idled many.
A task that succeeds now ends the suspension.

The run on 1,000 machines was not repeated, so the share of each cause in it is unknown.
