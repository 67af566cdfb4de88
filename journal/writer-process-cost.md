# The cost of a writer process

The targets are 150 MB for one writer, 300 MB for 25, and a Join within 2 s of launch on one core. All figures are from
an AMD EPYC with Java 17 at a load average of 30 to 40 on 32 cores, with the generator at 83 records/s per writer.

## Threads

Sessions share one event loop, which does no I/O, so heartbeats do not wait for a disk or an encoder. Log operations run
in order per writer on 2 to 4 threads; listeners and syncs have one thread each. With the stager's, gRPC's and the
JVM's threads, a process had 30 threads with one writer and about 70 with 50.

## JIT compiler

Processes of 50 writers, side by side against one coordinator; CPU in ms per second.

| Flags | 10-25 s after launch | 40-65 s | RSS |
|---|---|---|---|
| C1 only (now only for one writer; see writer-throughput.md) | 102 | 80 | 147 MB |
| Tiered, the JVM's default | 264 | 153, half of it in C2 | 211 MB |
| Tiered, with C2 thresholds 25 to 40 times higher | 204 | 154 | 163 MB |

The third row was meant to give C2 only to a busy writer. It failed because code then stays in C1's profiling tier, in
which encoding and uploading took about twice as long. C1 costs throughput: at saturation it reaches 50 to 65% of C2's rate
(writer-log.md). `EPOCHSINK_JAVA_OPTS=-XX:TieredStopAtLevel=4` turns C2 on.

Of the 80 ms, encoding took 23, the generator 18, uploads 14, the log 6, gRPC 6, the session 5 and syncs 4.

A process with one writer runs mostly interpreted, and took 20 to 23 ms/s and 112 to 120 MB.
`-XX:CompileThresholdScaling=0.1` lowered that to 14 ms/s, but gained nothing with 50 writers, added 8 to 10 MB, and
delayed the Join, so it is not used.

## A process of the fleet

The target is 35 cores for 910 processes, or 38 ms a second for 2,200 records of about 500 bytes. Compression, one write to the log, one to the socket and the
generator take about 7 ms. Most of the rest runs once per epoch, writer or request, with cold caches, and is compiled only after minutes.

Variants ran as two to four of the 16 processes of one `bench steady-large-records`, with 25 writers and `-XX:ActiveProcessorCount=1` each, no hot keys, and a load average of 35 to 70.
CPU in ms per second; the rows of one group ran side by side.

| Variant | About 30 to 110 s | The next 75 to 95 s | RSS, MB | Kept |
|---|---|---|---|---|
| With [early staging](early-staging.md) | 72.5 | 53.7 | 198 | |
| Frames parsed in place, reused column and page buffers, no copy of a typed row's strings, and segments of up to 1 MiB | 71.1 | 49.9 | 199 | Yes |
| | | | | |
| All that, and fewer heartbeats | 72.2 | 46.1 | 199 | |
| C1 only | 52.3 | 45.3 | 186 | No: it halves a saturated process's rate, and the tiered process still spends 22% on compiling |
| C2 thresholds 4 to 10 times higher | 72.9 | 56.2 | 204 | No |
| C1 without branch and type profiles | 73.6 | 51.3 | 200 | No |
| No uncommon traps | 71.3 | 48.5 | 203 | No |
| Less inlining and loop optimization in C2 | 66.2 | 46.5 | 202 | No: its cost at saturation was not measured |
| | | | | |
| With early staging | 69.0 | 47.4 | 205 | |
| Compiling after 30 invocations | 66.0 | 48.8 | 227 | No |
| A young generation of 64 MB | 67.2 | 45.1 | 218 | No: less allocation gained as much |

The first change halved garbage collection, from 5.5 to 2.6% of the profile, and the log's writes from 5.7 to 2.9%. The target is **missed** in runs of minutes. The
profile is now flat: the compilers 22%, encoding 19%, uploads 16%, the session 14%, gRPC 9%, the generator and the log 8% each.

## Launch to Join, on one core

| | Seconds |
|---|---|
| With the class data sharing archive | 1.12, 1.22, 1.29, 1.68 |
| Without it, as at the first start on a machine | 1.87, 1.94, 2.14 |
| With the archive and `CompileThresholdScaling=0.1` | 1.49, 1.82, 2.45 |

About 0.5 s of that lies between opening the client and the Join. gRPC's OkHttp transport might shorten it, but Maven
found no artifact for the gRPC version in use, so it was not measured.
