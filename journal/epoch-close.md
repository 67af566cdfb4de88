# From the close of an epoch to its last report

## Problem

With 400 writers in 8 processes on 8 cores, the last report of an epoch arrived 75 ms (p50) after the close, against
60 ms for the whole overhead. One process of 50 writers with cores to spare needs 18 ms (p90 27 ms), so the cause is not
a wait: all processes do about 55 ms of CPU work each at the same moment, and 8 x 55 ms on 8 cores is 55 ms before the
simulator has handled a single PUT.

## Where the time goes

One `writer` process with 50 writers and 4,125 generated events a second, C1; CPU time per epoch from the kernel's
per-thread counters, split by async-profiler samples (about 450, so the parts are rough):

| Threads | ms | Of which |
|---|---|---|
| Encoder | 21 | zstd 6, decoding and shredding rows 4, footers 2, waking upload threads 2 |
| Upload (36 threads) | 16 | Socket calls, parking and waking 5, signing 3. On a saturated machine 50 threads take 27-30 ms. |
| Log | 8 | Writing and scanning the last frame 4, generating the last events 2 |
| gRPC and session | 13 | Heartbeats and `Saved` included; the history file 1 |
| Garbage collection | 4 | Two young collections a second, one of them in the close |
| Generator and log sync | 17 | Outside the close |

Decoding before the close, the obvious idea, would move only 4 of the 55 ms.

## First changes

Four such processes ran side by side for 70 s, each with one change. The machine was saturated (load average above 100),
so CPU time is the only usable figure.

| Change | Threads | Before | After | Kept |
|---|---|---|---|---|
| zstd level -1 for pages under 8 KiB. A file grows from 6.8 to 8.6 KB until it is compacted. | Encoder | 28.3-31.5 ms | 24.3 ms | Yes |
| A young generation of 24 MB instead of 8 MB (`-Xms48m -Xmn24m`) | Garbage collection | 5.3 ms | 3.2 ms | No: a process with one writer grows from 110 to 130 MB, too close to its limit of 150 MB once the AWS SDK is loaded |
| `-XX:MetaspaceSize=64m`, in the same process | Full collection in the first epoch | 56 ms | None | Yes |
| Holding results for up to 10 ms while other uploads are outstanding, so that reports share a message | gRPC and session | 18.3-19.9 ms | 17.3 ms, plus 1.6 ms in a timer thread | No: no net gain |

## Second profile

`perf` samples of all 8 cores, folded by the time since the close, showed that no core was idle for 80 ms: of 700 ms of
CPU, encoders took 184, upload threads 165, the simulator 65, and the log, the sessions, gRPC and collections the rest.
Within them the profile is flat, and a file costs about twice what it does in a warm loop.

Runs on a shared machine differed by more than any one change, so variants ran as different writer processes **of one
`bench steady`**, two processes each, with `hot_key_fraction=0`. Four identical variants were then within 2%. (With hot
keys they differ by 15%, which made a first trial of JVM flags worthless.) CPU time in ms per epoch and process of 50
writers; each row adds to the kept ones above it.

| Change | Threads | Before | After | Kept |
|---|---|---|---|---|
| Non-blocking requests on Netty, and the signature's time formatted once a second | Encoder and upload | 39.6, 37.0, 43.4 | 33.6, 31.6, 34.4 | Yes |
| HttpCore's reactor instead of Netty (490f3b6) | I/O | 6.5, 7.9, 8.7 | 7.9, 8.8, 9.2, and 8 to 16 MB more RSS | No |
| No compression of column chunks under 4 KiB. A file grows from 8.6 to about 13 KB until it is compacted. | Encoder | 24.5, 23.4, 25.6 | 18.7, 18.7, 19.8 | Yes |
| An epoch of up to 32 KiB is read from the log once, not twice | Encoder | 18.7, 18.7, 19.8 | 16.6, 16.4, 17.3 | Yes |
| A young generation of 32 MB; 14 MB more RSS | Garbage collection | 4.6 | 2.2 | From 10 writers |
| Transparent huge pages; 4 MB more RSS | All | 82.8 | 75.0 | From 10 writers |
| More inlining (`C1InlineStackLimit=40`, `C1MaxInlineSize=70`); 14 MB more RSS | All | 75.0 | 75.0 | No |

Netty is gRPC's shaded copy, which a writer has loaded anyway. It also brings BoringSSL, so TLS does not run as Java code
under C1, which has no AES intrinsics; that gain was not measured. HttpCore takes several rounds of its selector to send
a request. Blocking callers, such as compaction, wait for the same futures, so there is one HTTP path.

## Overhead

`bench steady`, p50 / p99 in ms, seeds 1 to 3, with 25 s of warm-up. The variants of one table ran at the same time, on 8
cores each of a 32-core machine, and changed cores between seeds. With 60 to 85 samples the p99 is the maximum.

| 100 s, at 68630c3 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before (adef469) | 91 / 135 | 90 / 162 | 85 / 125 |
| The three code changes | 90 / 172 | 85 / 229 | 84 / 152 |
| And the two JVM flags | 81 / 173 | 74 / 153 | 74 / 136 |
| And `SCHED_BATCH` for writers, so that a wake-up preempts nobody | 87 / 188 | 81 / 178 | 76 / 164 |

**Wrong guess:** that less CPU time would shorten the close in proportion. The code changes saved 14% of the writers' CPU,
but only 1 to 5 ms, and the p99 got worse. Two faults turned up:

- The live data, 14 MB, nearly filled the initial old generation of 16 MB, and a full collection takes 50 to 170 ms on busy
  cores. A process of many writers now starts with 40 MB.
- A request's latency now includes its wait for the I/O thread, so a store without latency got 6% duplicates. The least
  hedge delay is now 50 ms instead of 25.

They were fixed together, so their separate gains are not measured.

| 125 s, at 43c0043 | Seed 1 | Seed 2 | Seed 3 | Writer cores |
|---|---|---|---|---|
| Before (adef469) | 97 / 195 | 86 / 198 | 104 / 257 | 0.62, 0.59, 0.68 |
| **After** | 81 / 266 | 76 / 156 | 86 / 172 | 0.46, 0.45, 0.50 |
| With four I/O threads instead of one | 86 / 207 | 81 / 244 | 95 / 216 | 0.50, 0.48, 0.56 |
| Coordinators with huge pages and `Tier3InvocationThreshold=20` | 74 / 118 | 75 / 177 | 90 / 176 | 0.46, 0.45, 0.51 |

| The same, with two clusters on the machine instead of four | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| **After** | 68 / 129 | 67 / 242 | 73 / 112 |
| Coordinators with those two flags and `CICompilerCount=2` | 67 / 221 | 64 / 132 | 65 / 102 |

The coordinator's flags may be worth 1 to 8 ms. They are not set: that is near the noise, and their effect on a node's
memory and on its warm-up under a fleet's load is unknown. Two encoder threads instead of four changed nothing (78, 71 and
75 ms against 80, 75 and 68).

## What remains

- The cores are still busy for the first 50 ms. Then the I/O thread, the simulator and the session finish one after
  another, and some cores are idle.
- The coordinator's part runs once a second, so it is interpreted, or compiled with profiling, for many minutes.
- The first 20 epochs with data take 100 to 1,000 ms while twelve JVMs compile. A run with the default warm-up of 10 s
  has about ten of them among its samples, which is enough to set the p99 of ten minutes.

Not built, with the share of the close's CPU time that each could save: an own Thrift writer for footers and page headers
(4%), one message for all reports of a process (4%), and decoding rows before the close (12%, for holding every open epoch
in memory). Encoding the manifest as reports arrive would save 3 to 5 ms, but on cores that are busy at that time.
