# From a Kafka fetch to the uploaded bytes

The target is 350,000 JSON events of ten columns per CPU second of the `writer` command, or 2.86 us per event. It is
**missed**: `epochsink bench-sources --sources KAFKA --record-bytes 264` gives 258,000, against 143,000 in the release
(which was measured on half the backlog). The figure covers a fresh process and 8.6 million events of 249 bytes, JIT
compilation included.

All runs are single, on 32 virtual cores of an AMD EPYC with JDK 17. Nearly the same flags differed by up to 19% between
runs, so compare only figures that ran side by side.

## Roofline

Microseconds per event. "Measured" is from one profile of 3.8 us, with C2, on a loaded machine. The floor keeps the
libraries and the log. It is an estimate: the native work, and about 1 ns per byte for our own decoder.

| Step | Measured | Floor | What the floor is |
|---|---|---|---|
| Kafka's consumer | 0.49 | 0.25 | Two copies, a CRC, and a `ConsumerRecord` |
| Append to the log, sync, delete | 0.48 | 0.12 | `dd` and `rm` of as many bytes take 0.10 |
| Scan the log for the cut, and read it again | 0.27 | 0.05 | One read with a CRC |
| JSON to columns | 0.91 | 0.25 | |
| Statistics and pages | 0.14 | 0.05 | |
| zstd level 1 | 0.31 | 0.31 | Level -1 gave no measurable gain, and files 42% larger |
| Upload and sessions | 0.13 | 0.05 | |
| Garbage collection, thread switches, other | 0.39 | 0.05 | |
| JIT compilation and class loading, once per process | 0.67 | 0 | |
| Sum | 3.8 | 1.1 | |

So a long-running process needs about 3.1 us. The next steps are a cut that does not scan the log, and log segments that
are reused instead of allocated in the page cache.

## Our own JSON reader

Jackson converts a string to characters, which we converted back, needs a parser per record, and a separate pass to
validate UTF-8. `JsonReader` copies a string's bytes from the log to its column. `JsonKeys` predicts each key from the
previous one, so any order, letter case or omitted key costs a comparison instead of a lookup. Under C1 the decoder's share
of the profile went from 2.3 to 1.5 us per event. `JsonDecoderTest` compares it with Jackson on valid and mutated input.

Comparing bounds eight bytes at a time and reusing a row's partition addressed 10% of the C1 profile; their gain was not
measured alone. Neither was that of syncing only logs with a backlog, which had been 5% of the profile of `steady`.

## JVM flags

An otherwise idle machine, each variant on its own 8 cores. Thousands of events per CPU second; each column ran side by side.

| Flags | Run 1 | Run 2 | Run 3 | Run 4 | Writers' cores and RSS in 80 s of `steady` |
|---|---|---|---|---|---|
| C1, as released | 181 | | | | 0.39, 167 MB |
| C1, and a larger heap that does not shrink | 196 | | | 233 | 0.40, 167 MB |
| C1 with twice the inlining limit | | 229 | 226 | | |
| C2 with default limits | | 244 | | | |
| C2 for our packages and Kafka's records only, by a directives file | 249 | | | | 0.54, 214 MB |
| The same with less inlining and no unrolling | 235 | | | | 0.43, 181 MB |
| C2 with less inlining and no unrolling | | 270 | | | |
| **C2 with less inlining, no unrolling and 20 times the thresholds** | | | 258 | | |

With default inlining, compilation took 27% of the run. The last two rows were alike when run side by side on a loaded
machine, and need no directives file. In 100 s of `steady` the chosen flags cost 0.39 cores and 173 MB, against 0.34 and
157 MB with C1; the whole cluster took 0.79 cores. Once warm, staging alone runs at 794,000 rows a second with this
inlining, 917,000 with the default, and 476,000 under C1.

With C2, a process with one writer and 4,000 events a second reached 158 MB, above its limit of 150. Such a process
therefore keeps C1, with which it reached 138 and 143 MiB after 70 s. From launch until the job's owner is known, on one
core of a loaded machine and with the class archive, took 1.09 and 1.15 s with one writer, and 1.28 and 1.29 s with 25.

| Other input, chosen flags | Mean bytes | Events per CPU second | MB per CPU second |
|---|---|---|---|
| `--record-bytes 515 --tail-factor 15` | 803 | 96,700 | 78 |
| `--record-bytes 16384` | 16,369 | 6,470 | 106 |
| `--record-bytes 264 --extra-columns 90` | 2,164 | 29,900 | 65 |

## The regression of 0.3.0

The target is 1.4 times the rate of 0.2.0. It is **missed**, and a cold process is still slower than that release. Three alternating runs of `bench-sources` on one
machine gave 233, 233 and 282 thousand Avro events per CPU second against 284, 328 and 329, and 191, 191 and 187 thousand JSON events against 211, 198 and 210.
Run at the same time on an idle machine, it was 4 to 7% slower for Avro, 3 to 12% for JSON, and 8 to 16% for JSON of 500 bytes.

Runs in sequence differ by more than any one change. So variants read one Avro topic at the same time, under a profiler. Release 0.2.0 took 19.3 CPU seconds.

| Cause | Seconds more than 0.2.0 | Remedy |
|---|---|---|
| [The AWS SDK's requests](s3-client.md#large-puts) | 0.7 | None |
| Compiling more code | 0.6 to 0.8 | None |
| Loading classes that the archive lacks | 0.4 to 0.9 | None. The archive has what the first process loaded in 15 s, and that of 0.2.0 happened to be complete. |
| Planning the change that stores the fields' identities | 0.3 | None; a job does it once. |
| A lease computed its fair share for every 32 KiB | 0.3 | Reservation steps that grow |
| Reusing the column buffers of eight threads | 0.6 | Only requests of up to 4 MiB return theirs |

The last row was a **wrong guess** of this release: reuse [helps small epochs](writer-process-cost.md#a-process-of-the-fleet), but made the same code slower in a backlog. The probable cause is
that the collector moves the buffers' headers of different threads into one cache line; aligning objects to 64 bytes recovered two thirds of the loss. Decoding now
takes 5.4 s against 6.1, also through faster varints and an ASCII test of eight bytes at a time, which were not measured alone. Nor was the comparison of bounds by two words.
So what remains is mostly a fixed cost per process, which this benchmark spreads over 20 s.

| Tried without a gain beyond the noise of 5% | |
|---|---|
| C2 | Default inlining; thresholds a quarter as high |
| Heap | A young generation of 32, 64 or 200 MB; huge pages; the parallel collector |

Two encoder threads instead of eight gained 8% before the last remedy, and would lower the peak rate. Not built, with their estimated gains: a cut that skips whole segments of a backlog (2%), an archive
that later processes extend (2%), and reused log files (6% for JSON).

## Decoding on arrival

This trial with small records rejected it. [Large records](early-staging.md) later reversed that decision.

`CloseLatencyBenchmark`, in commit 5ffc3fa, has a prototype that decodes in ten steps during the epoch, from memory and without uploads.
Milliseconds from the close until the file is encoded, at the median of 30 epochs, and CPU milliseconds per epoch:

| Rows per epoch | At the close, 1 thread | At the close, up to 8 threads (**chosen**) | On arrival |
|---|---|---|---|
| 4,150, a process of `steady` | 8.5, 14 | 6.9, 15 | 4.3, 14 |
| 33,000 | 50.8, 52 | 27.3, 65 | 22.3, 54 |

It gains 3 to 5 ms of the 160 ms between a close and the commit call, because statistics and compression remain.
Compressing pages early could save the rest, but not more than 7 ms in `steady`. In return every job would hold a lease
all the time, and an epoch's rows would be fixed before its cut and its file budget are known.
