# Running the fleet

The aim was 24,000 writers and 2 million events/s into one table, with every record verified. docs/performance.md has the
final figures and the hardware. Each figure here is from one run.

## Steps

| Step | Result |
|---|---|
| 24,000 sessions in 12 processes on one busy 32-core machine, 2,400 events/s | No violation. Freshness p50 / p99 1.02 / 1.80 s. |
| Full load on 60 machines, 100 s, simulator with `--fsync` | No violation in 200 million events, but 2.12 / 4.15 s, and compaction fell behind |
| The same without `--fsync`, 290 s, with every fault of the final run | No violation in 644 million events (final snapshot only). 1.09 / 1.88 s before the first fault. |
| Full load on 957 machines, 400 s | 1.37 / 2.24 s before the first fault, and all 880 million events exactly once; but 60 jobs missed the drain timeout |
| 60 jobs of 80 writers on 21 machines, 240,000 events/s, every fault, with the fixes below | No violation. The destroyed machine held all writers of two jobs, which waited until a replacement was started. |
| Full load on 250 machines, 400 s, at 51250b4 | No violation, and drained in 5 s; 406 rounds instead of 2,296, and no exclusion. But 1.67 / 4.10 s before the first fault. |
| Full load on 55 machines, 100 s, no faults, at 9d5f2e2 | No violation; 1.18 / 2.74 s |
| One job as 400 processes on 213 machines | No violation; 0.84 / 1.56 s |

The run on 250 machines came after that on 957, which could not be afforded again. The rehearsal on 60 machines had an outage
of 20 s instead of 60 s, and so missed the worst problem, which starts at 30 s.

Alignment: on 957 machines, a round of 373 writers after a lost machine took 87 ms. When all 60 jobs lost writers at once,
all were aligned within 1.2 s. At submission, 24,000 writers took 2.5 s (1.6 s on 60 machines). After a restart of all
coordinators, rounds took 5.7 s at the median (1.1 s on 60 machines).

## Bottlenecks met

**The checker's shards each read every manifest.** Found by arithmetic before the first run: 10 million entries for each of
900 shards. A manifest with more than 100 files now belongs to one shard. Assigning every manifest that way would not do,
because one high-level manifest names gigabytes of data, so the files of small manifests are still spread. The check adds
up differences, so a file may move between shards.

**The simulator's `--fsync`.** With 18 shards an epoch took 1.4 s from its close to the commit call, and compactors read
2,400 files/s of 24,000 while using half a core each; 1.7 million files were live after 100 s. They sped up as soon as the
load ended, which pointed away from the planner, the first suspect. In the simulator, GETs share a thread pool with PUTs
that wait for their sync. Without `--fsync`, and with the data on a disk that the power loss spares, compaction kept up at
24,000 GETs/s. The two changes were not measured apart. The large runs therefore assume that the object store is durable;
the run with random faults has `--fsync` and cuts the store's power too.

**A cold JVM under full load.** At the start of the load, and after the power loss, writers of the largest job missed the 4 s
report timeout and were excluded. The first guess was an upload that hung without a hedge. The history showed instead
that the neighbouring writer of the process was as late, on a machine with 800 writers that had never staged a file.
Nothing was changed.

**Raft log replay.** After a restart of all coordinators, they had a leader in 3.5 s, but were ready only after 8.6 s. The
log was 6,700 entries past its snapshot, and 60 jobs add about 130 a second. The run on 957 machines was built with a snapshot
every 2,000 entries instead of 10,000, and its nodes were ready after 5 s. That is now the default. The stall
did not improve (23 s against 18 s).

**A restart of all coordinators.** The 23 s were first put down to cold JVMs and 900 connections. The logs showed a chain:

| Seconds after the kill | Event | Change |
|---|---|---|
| 4 | The new leader expired the five old incarnations before any node had registered. The first two to register got all 60 jobs. | A node that answers probes, but never did under its registered incarnation, has 5 s instead of 1 s to register. |
| 9 to 14 | On those two nodes, rounds took 4 to 8 s. Joins queued for longer than the quiet period of 400 ms, so rounds went ahead with 266, 88 and once 6 of 400 writers. | The quiet period is 1.6 s while most members are missing. |
| 18 to 25 | Reports queued too, and up to 199 writers of a job were excluded for lag. | The timeout runs from the latest report; see below. |
| From 16 | Rebalancing moved two jobs a second, each with another round. | Follows from the first |

With the three changes, which were not measured apart, 60 jobs of 80 writers on five coordinators of only 2 cores stalled
7.9 s at the median and 12 s at worst, with 5 to 14 jobs on each node and no exclusion. Nodes were ready 4.4 to 6.4 s
after the kill. What remains is a cold JVM: in a local run, the JIT compiler took 42 to 48% of a node's CPU time in its first
10 s, and gRPC's default threads, which serve Raft, another 20%. The full fleet on 250 machines stalled for 9.6 s.

**Exclusion while a job catches up.** After the power loss on 60 machines, the largest job went from 400 writers to 271 and
191 in two rounds, 4 s apart: writers on the busiest machines lagged, were excluded, and their slices went to the
others, which discarded the epoch each time. It had caught up 25 s after the power came back. That was taken for
an effect of crowded machines, wrongly: on 957 machines, with a backlog of 200 s, jobs repeated such rounds every 4 s for a
minute (2,296 rounds in the run), and some fell to 114 writers.

| Option | Result |
|---|---|
| Double the timeout with each round that it ends (37b32b2) | Ends the cycle, but only after an exclusion. In simulation, a writer that needs 30 s for the backlog of a 60 s outage is still excluded. |
| Add the age of the epoch's oldest record to the timeout | Not built: a writer that always needs 6 s makes every epoch 6 s old, and so would never be excluded. |
| Count from the latest report, and add an allowance for the time in which no epoch was completed, which halves with each epoch that empties the logs | Chosen. The same writer is kept, and is excluded if it is slow again ten epochs later. |

The price is that a writer which breaks during a catch-up holds its job for up to 64 s instead of 4 s.

**Spread placement.** It was expected to trade a wider stall for lower latency. It lost on both; see docs/sizing.md. Why it
doubles the writers' CPU time was not profiled. The likely cause is that a process handles 60 small closes a second
instead of one batch.

**Checking old staged files.** Before it commits an epoch that is over 30 s old, the committer checks that its files exist.
It did so for one job after another, through the SDK and one endpoint, at 250 to 1,400 files a second. After the outage it
had not finished 24,000 files when the power was cut 46 s later, and after the restart it needed 55 s. A result is cached
for only 30 s, so a rebuilt request can start again. Checking 8 jobs at once, with
direct HEAD requests to all endpoints (1e14d1b), shortens that, but every job still waits for the last. Now the checks run
in the background, and a request takes the jobs whose check has ended, so a result is used long before it expires. With
60 jobs of 80 writers, the first commit came 0.7 s after an outage of 63 s, and the worst job stalled for 67 s.
With 24,000 writers it stalled for 64.5 s, and had caught up 7.8 s after the outage. A higher age limit
would have avoided the check, but also the protection. Listing is no cheaper, because an epoch's files are spread over
hashed prefixes.

**The scan's largest shard.** In the rehearsal of 77 million rows, nine shards took 29 to 72 s. Most rows end up in a few
large files, and a hash gives some shards several. The final scan now assigns them in turn, by row count. The 213
shards of 880 million rows then took 28 to 145 s; the longest is bounded by one file of 512 MiB on one core.

**The simulator's first shard, and late epochs (open).** On 250 machines, freshness p99 moved between 1.9 and 5.9 s from second to second
with no fault, and live files grew by about 10,000 a second. The compactors used 0.6 of their 4 cores, and no writer or
coordinator machine was more than about half busy. The first shard's machine used 2.6 of its 3 cores, against 1.0 to 1.7
for the others, and of all machines its load followed freshness most closely (correlation 0.56; the next was 0.31). Ranged
reads and multipart uploads go through the SDK to `s3.endpoint` alone, so that shard forwards all traffic of the larger
compactions, beside the catalog and a twentieth of every epoch's files. The rehearsal, at an eighth of the load, could not
show it.

A run on 55 machines gave the first shard 5 cores, and each of 8 compactors another shard as its `s3.endpoint`. That shard
then used 1.9 cores, like the others, and the compactors 8.9 together instead of 6.4. Freshness was 1.18 / 2.74 s instead of
1.67 / 4.10 s, over the same part of the load. The machines differed too, so this supports the cause without isolating it. What
remains is two events, at 35 and 59 s, in which 27 and 30 jobs had no commit for 2.2 to 3.3 s. Commit calls went on twice a
second, no coordinator paused for over 115 ms, and no round opened, so staging was late. A stall of one shard would do that, and
so would a fault in the non-blocking S3 client, which the runs with 1.88 and 2.24 s did not have. It was not traced. The
next steps are to record upload latency by endpoint, and to send ranged reads to all of `s3.endpoints`.

## What the checker reported

| Report | Cause | Action |
|---|---|---|
| 60 jobs stuck, on 957 machines | Real: the two problems above | A second recording followed the run to its end, 33 s later, so that the other promises could be checked. |
| P4, twice, in the same run | The simulator's history is not read atomically. A call that arrived after the recording had ended was read as pending, and its successor as applied. | Calls after the end were removed by hand. `record` now ends the history at its last snapshot. |
| P8, 10 times there and 48 times under random faults | 100 ms had been assumed for clock skew. The arrival times of the same `Saved` message differed by a constant 170 and 153 ms between machines, and the writers named were among those furthest ahead. | Checked again with 200 ms: none, which is weak evidence, because a round takes 87 ms. Later runs set the clocks, measured them before and after by UDP round trips, and passed the offsets to `report`. Clocks drift: on 250 machines the bound was 35 ms after 7 minutes. |
| Shards read different snapshots of the dead-letter table | Probably its compaction, during the scan | Scanned again as one shard. `record` now pins that snapshot. |

An earlier run of 54 random faults ended with no stuck job, but its table was deleted before it was scanned. It is not counted.

## Expected at ten times the size

These are estimates, for 600 jobs and 240,000 writers.

1. **The object store's request rate and price**, at 240,000 PUTs a second. Only fewer files help: one file per process
   instead of per writer would divide them by 27.
2. **The replicated log.** Every node applies every record, about 1,300 entries a second, on one thread. Replay ran at about
   that rate in a cold JVM, and a record costs more as the state grows. Further nodes do not help; the jobs would have
   to be divided among clusters, and so among tables.
3. **Table metadata.** Each job adds a watermark and a summary entry to every commit, and 600 manifests a second enter a
   manifest list that is rewritten twice a second.
4. **Uploads that hang.** One that finds the hedge budget empty waits for the 10 s read timeout, which is longer than the
   report timeout. That was not seen at 24,000 a second against the simulator.
5. **The checker's `report`**, which holds all histories in one process.

## With storage latency and a file per process

Sixty one-core writer machines, 2 million events/s, seed 81, one run each. docs/performance.md has the second run.

| | First run | After the changes below |
|---|---|---|
| Freshness p50 / p99 before the faults | 1.34 / 2.67 s | 1.17 / 2.08 s |
| Hedge delay | 349 ms | 208 ms |
| Stall when all coordinators restart | 13.3 s | 7.1 s |
| Stall of a power loss of 15 s | 43.9 s | 26.2 s |
| Live files at the end | 8,832 | 1,315 |

The first run's logs showed coordinators that were ready up to 10 s after their launch, a warm-up job that the new check of staged files
refused, and cold writers that read their whole backlog before they cut the first epoch. close-to-saved.md and saturated-recovery.md have the
changes, which were not measured apart at this size.

In the second run, the catalog's history shows one request a second with all 60 jobs in 13 of 14 sampled epochs. It leaves 270 to 395 ms after
the close. The median job is prepared at 211 ms and nine in ten at 293 ms, so the request waits for the slowest job, and then for its
manifest list. A manifest list that is stored ahead, as on a table of one job, is the next step.
