# One rule for every shared resource

## Problem

Release 0.2.0 had a separate rule for each budget, and each failed on ordinary input. On real processes with default settings, on a
loaded 32-core machine, one run each:

| Input | 0.2.0 | Cause | Now |
|---|---|---|---|
| 120,000 rows of 100 columns, `bucket(64)`, 6 processes | 27,388 rows in 31 s; 0.1.0 takes 4 s | Files were admitted by an upper bound of their statistics, so a process got fewer than 64. Each slice ends at its first record without a file. | 4.2 s |
| The PUTs of a job with 512 partitions hang | Another job saves nothing in 50 s | One queue for 128 upload slots | 1.5 s |
| A backfill over 2,160 hours, and one live record in the same log | Unsaved after 60 s | Epochs took the oldest records only | 3.2 s, with the backfill |
| 30 new files a second, for 30 s | 349 rounds and no row | Each new slice ended the round | 30 rounds, 2 s of lag |
| One of 3 writers of a process blocks in recovery; `writers: 2` | No failover in 60 s | The whole group counted as lagging, which is no minority | 6.1 s |

## The rule

`FairShares.computeLevel` is max-min fairness by demand. Two properties of the resources need more.

**A blocked holder cannot give anything back.** `SharedMemory` lets no holder take more than it leaves free, and counts one claimant
that has not arrived yet. Threads are cheap, so `ElasticThreadPool` instead serves a late job from a reserve. *Wrong guess:* that a reserve
of 384 suffices for full shares. Jobs that hang one after another keep 128, 64, 43 and so on, about 600 for 60 jobs. Each now takes at most
a sixteenth of what is free.

**A fraction of the need is worth nothing.** With 63 files for 64 buckets an epoch has a few hundred rows. These options were
compared by calculation, and the last two were built:

| Option | Outcome |
|---|---|
| Equal fractions | The defect, at some larger size |
| More memory | 400 processes with 1,000 partitions of 100 columns need 12 GB. |
| Hold descriptions serialized | Three or four times the files, for parsing twice. It only moves the limit. |
| **Trim statistics** | A file needs 2 KB instead of 31 KB. Compaction computes them again. |
| **Whole demands in turn** (`divideWholeDemands`) | Files stay large, but a deferred group's records wait. So it is used only when files without statistics do not fit. |

A limited group's demand is unknown, so it doubles. All groups write to the same partitions, so it is at least the largest demand of any
group. Otherwise each of 400 groups would spend five turns on learning it.

## Slices in one log

| Option | Outcome |
|---|---|
| An equal share of bytes for every slice | Not built. Interleaved slices of unequal rates then pass through the log at different speeds, and it is read once for each. |
| A number of files for each slice | Not built. Slices share files, so the first would end before the others had opened the remaining buckets. |
| **The oldest records, plus each small backlog and a share of each slice that they miss** | The replay has a position for each slice, and skips what none needs. The smallest backlogs are staged first. |

Segments are now deleted in any order. *Wrong guess:* that saved records need not count against a slice's share of a full log. Segments that
a backlog retained then filled the reserve, and the simulation found a slice that could not append for 12 epochs. They count in the last eighth.

## Short epochs beside a backfill

A live record still waits for two epochs. Beside a backfill over 21,600 hours they had 5,000 files each, and took 13 s on a loaded machine.

| Option | Outcome |
|---|---|
| A fixed limit of 1,024 files | Not built. `bucket(2048)` would get about 1,400 rows in each epoch. |
| Derive it from the partition spec | Not built. An identity partition has no known size. |
| Count the rows per file | Not built. A sparse backfill and a truncated hashed input both have about one. |
| **1,024, or eight times the files whose partition a recent epoch had** | Repeated partitions cost at most an eighth more files. A hashed input over 4,096 partitions pays up to five short epochs once. |

With 300,000 records on 8 idle cores, a live record's median / longest wait fell from 3.4 / 5.0 and 3.9 / 6.7 s to 1.4 / 2.9 and 1.6 / 2.7 s.
The backfill takes 23 s instead of 14, so the limit applies only while some slice of the job is caught up. A backfill in random order repeats its partitions, and
keeps its long epochs: the wait was 5.7 s on a loaded machine.

An epoch that is older than 5 s has its files checked. A HEAD for each of 12,000 took 8 s, so a directory with six or more is now listed: 5,167 files took under 1 s.

## Wide files

A footer of 1,000 columns takes about 200 KB, so a lease held too few of them for 1,000 buckets. Files are now encoded and stored in batches, and only
a batch has memory for footers. 12,000 such rows take 17 s in one process; 0.1.0 saved 4,506 in 60 s.

With 25 processes a backlog was 25 to 70% slower than in 0.1.0. Its inline rows took the coordinator 0.6 s per epoch, and saved a tenth of the
files. A process now sends none if they would save less than half of its small files. That did not close the gap; see [Backlogs beside 0.1.0](backlogs.md).

*Wrong guess:* that a report within its budget always fits. Ranges and dead-letter files are outside the budget, so a job that had reserved its whole share
lost writers. Such a report may now exceed the share, and all together the capacity by a quarter.

## The window

A job queued twice `max_snapshots_per_request` epochs even if the catalog refused chains. A flag in the replicated state would need a new record,
and would still have to be cleared for the committer's probes. The job instead observes three commits that each saved one of several prepared
epochs, and tries again after 2 to 30 minutes.

## Causes in status

An overdue step is visible at once, but a job can also fall behind with every step on time. So a job counts as caught up only at the close
of a saved epoch that no limit has shortened. *Wrong guess:* that this clock suffices. It restarts with each owner, and the outside check
found healthy statuses just after a failover. The replicated source lag covers that time.
