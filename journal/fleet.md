# Running the fleet

The aim was 24,000 writers and 2 million events/s into one table, with every record verified. docs/sizing.md has the
final figures and the hardware. Each figure here is from one run.

## Steps

| Step | Result |
|---|---|
| 24,000 sessions in 12 processes on one busy 32-core machine, 2,400 events/s | No violation. Freshness p50 / p99 1.02 / 1.80 s. |
| Full load on 60 machines, 100 s, simulator with `--fsync` | No violation in 200 million events, but 2.12 / 4.15 s, and compaction fell behind |
| The same without `--fsync`, 290 s, with every fault of the final run | No violation in 644 million events (final snapshot only). 1.09 / 1.88 s before the first fault. |
| Full load on 957 machines, 400 s | 1.37 / 2.24 s before the first fault, and all 880 million events exactly once; but 60 jobs missed the drain timeout |

A step of 250 machines, and one job as 400 processes on separate machines, were left out for lack of time. The rehearsal
had an outage of 20 s instead of 60 s, and so missed the worst problem, which starts at 30 s.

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
did not improve (23 s against 18 s): the coordinators' machines, with cold JVMs and three times the connections, were saturated.

**Exclusion while a job catches up.** After the power loss on 60 machines, the largest job went from 400 writers to 271 and
191 in two rounds, 4 s apart: writers on the busiest machines lagged, were excluded, and their slices went to the
others, which discarded the epoch each time. It had caught up 25 s after the power came back. That was taken for
an effect of crowded machines, wrongly: on 957 machines, with a backlog of 200 s, jobs repeated such rounds every 4 s for a
minute (2,296 rounds in the run), and some fell to 114 writers. Now each round that a timeout ends doubles the
timeout, and each prompt epoch halves it again. That is tested in simulation only, and not measured at this size.

**Spread placement.** It was expected to trade a wider stall for lower latency. It lost on both; see docs/sizing.md. Why it
doubles the writers' CPU time was not profiled. The likely cause is that a process handles 60 small closes a second
instead of one batch.

**Checking old staged files.** Before it commits an epoch that is over 30 s old, the committer checks that its files exist.
It did so for one job after another, through the SDK and one endpoint, at 250 to 1,400 files a second. After the outage it
had not finished 24,000 files when the power was cut 46 s later, and after the restart it needed 55 s. A result is cached
for only 30 s, so a rebuilt request can start again. A change that checks 8 jobs at once, with
direct HEAD requests to all endpoints, is merged, but has not been measured at this size.

## What the checker reported

| Report | Cause | Action |
|---|---|---|
| 60 jobs stuck, on 957 machines | Real: the two problems above | A second recording followed the run to its end, 33 s later, so that the other promises could be checked. |
| P4, twice, in the same run | The simulator's history is not read atomically. A call that arrived after the recording had ended was read as pending, and its successor as applied. | Calls after the end were removed by hand. `record` should do that. |
| P8, 10 times there and 48 times under random faults | 100 ms had been assumed for clock skew. The arrival times of the same `Saved` message differed by a constant 170 and 153 ms between machines, and the writers named were among those furthest ahead. | Checked again with 200 ms: none. That weakens the checks of order by as much. |
| Shards read different snapshots of the dead-letter table | Probably its compaction, during the scan | Scanned again as one shard. `record` should fix that snapshot too. |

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
