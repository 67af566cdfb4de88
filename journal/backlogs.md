# Backlogs beside 0.1.0

## Problem

`benchmarks/backlog.py` showed up to 7.9 s against 4.3 s with 25 processes, and `wide-bucketed` exceeded its 10 s. Unless stated, the figures are single runs on
8 idle cores, which all processes share.

## Errors of the benchmark

| Error | Effect | Repair |
|---|---|---|
| Each build ran its own simulator. | That of 0.1.0 has no storage latency. | One store for all builds |
| Appending the backlog could outlast the epoch. | By chance a build got one epoch or two, and twice the files: 4.2 against 3.3 s became 3.1 against 3.5. | A rename, half an epoch before a close |

## The first PUTs of a process

With 25 processes and 1,000 buckets, upload threads took 78 of the writers' 167 CPU seconds, mostly in the interpreter. 0.1.0 had its own small S3 client.
Through the SDK a PUT takes 15 ms of CPU time with `-Xint`, and 1.3 ms once C1 has compiled it. A new process that sends 1,000 PUTs of 4 KB:

| Variant | CPU seconds |
|---|---|
| The launcher's flags | 3.9 to 5.7 |
| Concurrency that starts at 8 and grows | 5.9 |
| A tenth of the compile thresholds; the same for the SDK's packages only | 4.6; 5.4 |
| No expiry of queued compilations, and no load feedback | 6.0 |
| `-XX:-BackgroundCompilation`; 12 compiler threads; a young generation of 32 MB | 5.3; 4.7; 4.7 |

*Wrong guess:* that 128 upload threads starve the compiler's thread. No variant is outside the noise, and none was adopted. The first 64 PUTs take 0.6 to 0.8 s.
A process pays about 3 s once, which shows where many new processes share few cores. Sending such backlogs inline would avoid it, but
would move work that scales with the writers to one coordinator.

## `wide-bucketed`

Its clock starts at the first round, so it includes 2.5 s in which the Kafka clients start. The byte limit then doubled from 4 MiB, and each of four epochs paid for 384 files of
100 columns: 14.1 s. Growing fourfold saves an epoch: three runs took just under 10, 10.2 and 10.3 s, the first and the last under a profiler. In those seconds the writers use 38 CPU seconds, of which
compilation, class loading and page faults are 42%, and the broker, the producer and the store about 24.

With the later changes of 0.3.0, seeds 1 and 2 passed, and seed 3 took 11.4 s. Its CPU-bound steps were up to twice as slow, for a reason that was not traced. So the scenario can still fail on 8 cores.

## Many processes

400 processes with 1,000 buckets take turns, about 14 in an epoch, and send all rows inline: 32,640 files, where a file for each process and bucket would be 380,000. That is only 25,000 rows/s,
because inline rows count as files of 4 KB in the budget, and the node takes 1 s to store 1,000 files.

With 100 columns their rows exceed the inline budget, and each process starts 64 upload threads. 100 processes on 8 cores reached a load average of 490 and lost their sessions; 400 reached the machine's
limit on threads. `ElasticThreadPool` then lost the task whose thread was refused, by its code and a test; it now requeues it. A concurrency that grows from a few threads may keep the sessions, and was not tried for that.

## The first epoch of a burst

With no known demand, 25 processes get about 640 files each. For 1,000 buckets those 16,000 files hold few rows. A smaller first guess would save most of them, but
cost `bucket(256)` two more epochs, so it was not built.
