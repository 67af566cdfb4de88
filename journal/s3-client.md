# The cost of a PUT

## Problem

With the encoder at under 1 ms per file, the AWS SDK became most of a writer's CPU time. A warm `putObject` takes
0.3-0.5 ms, but writer JVMs run C1 and send between 1 and 50 requests a second.

## Options

Both are in commit 5ffc3fa, where `s3.direct-requests-enabled=false` selects the SDK. `StagingBenchmark paced`, 30 s from a cold
start, C1, no class-data archive, the simulator on loopback without latency, a machine with a load average near 29. CPU
includes encoding, which is the same for both.

| Client | Writers | CPU per file | Close to stored: first epoch, p50, max | RSS |
|---|---|---|---|---|
| SDK with the Apache 5 client | 50 | 5.04 ms | 1,429, 39, 99 ms | 145 MB |
| Direct (**chosen**) | 50 | 1.66 ms | 364, 20, 44 ms | 105 MB |
| SDK | 1 | 24.8 ms | 642, 15, 29 ms | 113 MB |
| Direct | 1 | 13.6 ms | 244, 8, 18 ms | 87 MB |

At 400 files a second the SDK would take 2.0 cores, more than the target for the whole system, and the direct path 0.66.

The direct path is Signature Version 4 over a plain HTTP connection, at first Apache HttpCore's blocking one. To keep it small and safe, it handles
only success, `NoSuchKey` and transient errors. The SDK gets every other response, resolves credentials, regions and
endpoints that the properties leave open, and serves every other operation. The signer is compared with the SDK's on
random input, and runs against MinIO. It has not run against Amazon S3 itself.

The body is protected by a signed CRC-32 instead of a signed SHA-256, because HotSpot's SHA intrinsics need C2. That
choice was not measured by itself.

## With one file per process

The request rate no longer justifies the direct client, so both were measured again, one run each.

| Writer process | Direct | SDK |
|---|---|---|
| One writer: CPU time from launch to the third saved epoch, two processes, loaded machine | 2.0, 2.1 s | 2.8, 2.9 s |
| One writer: peak RSS after 50 s | 121 MB | 144 MB |
| `steady` without inline rows, idle machine: peak RSS | 148 MB | 162 MB |
| The same: cores of all 8 processes | 0.45 | 0.50 |
| The same: close until the commit call, p50 | 160 ms | 173 ms |

The direct client stayed for 0.2.0. The SDK takes 0.8 s of the 2 s in which a process should join on one core, and leaves 6 MB below the
limit of 150 MB.

## The SDK alone

For 0.3.0 the limits on a writer's memory and start were widened by 20 to 25%, and the direct client was deleted: 1,000 lines on gRPC's private
Netty that saved 0.05 cores and had never met Amazon S3. Three of its properties had to be rebuilt on the SDK.

| Property | Options | Choice |
|---|---|---|
| No SHA-256 of a body | Over plain HTTP the SDK's signer ignores `PAYLOAD_SIGNING_ENABLED=false`, unless it sees no payload. | `SignedChecksumAuthScheme` hides the payload from the signer when a CRC-32 header is signed. Its gain was not measured by itself. |
| A retry goes to the next of `s3.endpoints` | A client per endpoint, which is 64 on the fleet; or an endpoint provider per request, with retries outside the SDK | The second, and only if there are several endpoints. Ranged reads, which all went to the first endpoint, are now spread too. |
| A truncated response fails | Apache HttpClient takes the end of a connection for the end of a body without a length. | Such a response is retried. |

The SDK costs more than those 0.05 cores. These runs alternate release 0.2.0 with a build that also has other changes, such as the saved-through time, on 8 cores:

| Run | Cores, old / new | Close until the call, p50 ms | Writer RSS, MB |
|---|---|---|---|
| `steady`, the first 80 s | 0.98 / 1.20 | 138 / 155 | 175 / 190 |
| `steady`, from 150 to 300 s, side by side | 0.83 / 0.92 | 198 / 201 | 168 / 190 |
| `steady-large-records`, 80 s, two seeds | 2.04, 2.23 / 2.19, 2.42 | 205, 236 / 235, 242 | 264 / 319 |
| `shared-table`, 80 s, two seeds | 1.93, 2.00 / 2.29, 2.36 | 299, 305 / 344, 353 | 181 / 194 |

The SDK alone also lowers a writer's throughput. `bench-sources` for Avro gave 321, 298, 612 and 480 thousand events per CPU second with 0.2.0, on three
machines, and 301, 208, 431 and 426 thousand with the commit that deletes the direct client.

A warm PUT takes 0.6 to 0.9 ms of CPU under C1 on a loaded machine, and its profile is flat: a third is the HTTP client, a sixth the signer. Two
remedies were tried once each, and not adopted. C2 on the coordinators doubled their CPU time in the first 80 s of `shared-table`, and gave 1,177 / 2,027 ms against
1,108 / 1,828. Compiling after 15 invocations instead of 200 saved 0.06 cores in `steady`, for 20 MB in each writer.

## Large PUTs

Both releases saved one Avro backlog side by side under a profiler, in 19 and 22 CPU seconds. The upload threads took about 1.0 s with the SDK, against 0.3 s, and the compilers 0.6 s more, some of it for other new code.
Of the 0.5 s in `putObject`, writing to the socket took a seventh, and the CRC-32 and copies a tenth. The rest is the request pipeline, which stays interpreted for a backlog's hundred PUTs. So
signing, checksums and chunking leave nothing to gain. Apache HttpClient writes 8 KiB at a time, and the SDK's builder has no setting for that. The other
causes of the loss were [not in the client](writer-throughput.md#the-regression-of-030).

## Threads

Requests block, so 50 uploads with a latency of 30 ms need 50 threads, while a process with one writer should have one. A
`ThreadPoolExecutor` with a queue cannot do both. A `ForkJoinPool` was tried first, and `ElasticThreadPool` replaced it at
the same cost (1.33 and 1.35 ms per file): a fork-join pool does not promise a thread for each blocked task, and a hedge
must never wait behind the request that it duplicates.
