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

## Changes

Four such processes ran side by side for 70 s, each with one change. The machine was saturated (load average above 100),
so CPU time is the only usable figure.

| Change | Threads | Before | After | Kept |
|---|---|---|---|---|
| zstd level -1 for pages under 8 KiB. A file grows from 6.8 to 8.6 KB until it is compacted. | Encoder | 28.3-31.5 ms | 24.3 ms | Yes |
| A young generation of 24 MB instead of 8 MB (`-Xms48m -Xmn24m`) | Garbage collection | 5.3 ms | 3.2 ms | No: a process with one writer grows from 110 to 130 MB, too close to its limit of 150 MB once the AWS SDK is loaded |
| `-XX:MetaspaceSize=64m`, in the same process | Full collection in the first epoch | 56 ms | None | Yes |
| Holding results for up to 10 ms while other uploads are outstanding, so that reports share a message | gRPC and session | 18.3-19.9 ms | 17.3 ms, plus 1.6 ms in a timer thread | No: no net gain |

## What remains

The largest part is one blocked thread per PUT. A non-blocking uploader would handle many sockets per wake-up, but needs
its own TLS handling; it has not been built. Compaction on a coordinator that shares cores with writers adds about 1 s of
work on two cores every 10 s, and much JIT compilation in its first minute; how often that meets a close has not been
measured.
