# A pool of writer processes

## Problem

Each process was told its jobs, so a job whose few processes were lost waited for them beside an idle fleet.

## Where the placement lives

| Option | Result |
|---|---|
| In the replicated state | Rejected by reasoning: every process's arrival and loss would be a record, for a value that no promise depends on. |
| Each job's coordinator chooses its processes | Rejected by reasoning: after the loss of a zone, all would choose the same idle processes. |
| One node, from what the processes report | Chosen. A process already has a stream to every node, so a successor has the same reports and moves nothing. |

The load is the CPU time of Java threads, because that of the process counts the compiler after each start. The writer count
follows throughput instead: with shared files a writer costs little, and what it adds is a log.

A small job is not split over zones. The loss of any one of its writers opens a round, so splitting would only double its
files and its exposure. Jobs are spread over zones, and so are the processes of a job that needs several.

`PlacementBenchmark`, with 1,000 processes and 1,000 jobs, the C1 compiler and a busy machine: 7 ms for a pass that changes
nothing, 20 ms after the loss of a third of the processes, and 76 to 104 ms to place every job. The search for a target is
linear, and was left so.

## The stall of a takeover

`pool-loss`, shortened: one job of 400 writers at 33,000 events/s, whose processes all fall silent.

| Version | Machine | Faults | Stall median / worst (s) |
|---|---|---|---|
| All writers start on one cold process | shared, load average about 20 | 5 | 4.1 / 4.6 |
| Idle processes run a private job first, and open their storage connections | shared, load average 70 to 126 | 7 | 4.3 / 4.8 |
| Also: parts of 0.15 cores on several processes, and a first epoch of at most 4 MB | 8 idle cores, two seeds | 10 | 3.15 / 3.75 |

The machines differ by more than the changes do, so no gain is established for any one change. The target of 2.5 / 3.5 s is
missed. Placement is not the cause: in the first run it followed the session timeout by under 10 ms, and the round was aligned
in about 0.15 s. The session timeout takes 1.5 to 1.8 s, the stall starts at the save before the fault, and the first epoch
needs a commit. `machine-loss`, with warm survivors, took 2.3 / 3.3 s in 5 faults on the same idle cores.

The first guess for the 1.0 s between the Align and the first report was class loading. After the warm-up it was still 0.8 to
1.8 s. One process had to read and stage three seconds of the whole job before its first report, which led to the parts and
the small first epoch. The warm-up stays for another reason too: the class data archive is recorded from the first process
to start, which in a pool is usually idle.

## Found by the simulation

- A repeated old offer removed a job from those that its stream watched, and the writers never learned of the next owner.
  Each offer now sets the watched jobs.
- An exception while a placement was being accepted lost the process's only timer.

## Processes that are alive but broken

The placer knew only whether writers were members and whether rounds committed. A process that cannot log in to its source, or has a full
disk, is a member and commits, so it kept its job. And one commit cleared the list of avoided processes, so a job alternated between two
that could not upload. `PoolTest.jobReachesTheOnlyIntactProcessAndStays` failed for all three faults.

| Option | Result |
|---|---|
| Move a job whose rate of saved rows falls | Rejected by reasoning: a quiet source looks the same. |
| Exclude a failing process for all jobs | Rejected by reasoning: one job's missing topic would empty the pool. |
| Each offer names the job's error, and each job prefers the process that it left longest ago | Chosen. In that test a job passes two broken processes within 35 s. If its source fails everywhere, it has at most 8 rounds in 300 s. |

The first version took every source error for a fault, so a stray file in a job's directory moved a healthy job every 11 s. An error now
counts only while one of the writer's slices neither advances nor is at its end, or while the job has no slice.

## On real processes

One run on a shared machine with a load average of about 30: six processes in three zones, and one JSON Lines job of 16 files at 2,000
records/s. The audit found every row once.

| Event | Result |
|---|---|
| Five times the rate | From 2 to 10 writers in 3.5 s |
| The original rate again | 2 writers after 61 s |
| Both processes of the job's zone are frozen, three times | Later records are saved in another zone after 1.8, 1.9 and 2.0 s |
| The disk of the job's process is full | The job has moved after 11.3 s |
| Ten jobs of 8 writers are submitted and deleted, in a pool of one process | Its live heap grows by 0.13 MB; with release 0.2.0 by 11.0 MB |

A process with a wrong Kafka password stopped a new job after 10 s, just before it would have moved; the simulation has no such rule. In a
pool that error is now retried, and the job saved rows on another process after 13 to 14 s.

## Where a takeover's time goes

`pool-loss`, shortened, on a shared machine with a load average of 34 to 85. The times are from the writers' history files, in seconds.

| Warm-up | Faults | Last save to Align | Align to the last report | Report to saved | Median stall of each run |
|---|---|---|---|---|---|
| 3,000 records | 12 | 1.8 to 2.7 | 1.2 to 1.7 | 0.1 to 0.6 | 4.4, 4.0, 4.0 |
| 150,000 records | 4 | 1.9 to 2.2 | 1.1 to 1.2 | 0.2 to 0.4 | 3.5 |

The first epoch holds 70,000 to 80,000 rows, and a steady one of 33,000 is reported in 0.1 to 0.3 s. The longer warm-up had one run, under a
varying load, and would cost CPU time at every start, so it was not adopted. The generic warm-up job exercises neither the source nor the
job's column types, which may explain the rest.

## A shorter takeover

The measurement was repeated on idle 8-core machines, with one run of five faults for each row. The last row ran on another machine, and the
machines differ in speed. No run had a violation.

| Build; each row adds a change | Align to the last report | Stall median / worst |
|---|---|---|
| As above | 1.07 to 1.21 s | 3.60 / 4.13 s |
| A timer for the [end of the session timeout](failure-detection.md#the-end-of-the-session-timeout) | | 3.68 / 4.19 s |
| The warm-up has ten slices and encoded rows, and a pool's process runs it 20 times unless it is assigned first | | 3.15 / 3.77 s |
| A process's first epoch of a running job has at most 1 MiB instead of 4 | 0.44 to 0.73 s | 2.81 / 3.31 s |

In a profile, a takeover spent 0.4 s on announcing assignments, 0.2 s on creating log files, 0.4 s on encoding and 0.15 s on the upload.
The repeated warm-up was adopted after all. In one comparison with an unassigned `--job` process, it cost 2.4 s of CPU time, 43 MB of RSS and 38 log
lines. The smaller epoch is limited to pools, because `saturated-recovery` gained nothing from it.

The floor is 1.9 to 2.7 s: 1.5 to 2.3 s from the last save to the timeout, 0.1 s to align and 0.3 s to commit. The median misses its target
of 2.5 s.
