# Transport and security

All figures are from one 32-core machine with a load average of 30 to 38 from other work, JDK 17, one run each. The load
generator ran on the same machine. Trust the ratios more than the times.

## Credentials: roles in certificates

Every port needs encryption and authentication, and a writer's credential must cover only its jobs.

| Option | Why, or why not |
|---|---|
| Server TLS, and bearer tokens | Two mechanisms, and a token store or signing key on every node. Ratis has no hook for tokens, so Raft would need certificates anyway. Not built. |
| **Mutual TLS, with roles as URI names** | One mechanism for gRPC, Raft and HTTP, and nothing secret in the replicated log. A trust manager that checks the role secures Raft without touching Ratis. |

The costs: no revocation short of replacing the CA, and a browser needs a client certificate. Servers are identified by
role instead of host name, because clients learn addresses from the cluster and trust all nodes equally; hence one CA per
cluster. A handshake checks expiry once, and a writer's stream lives for months, so expiry is also checked per call and
per batch.

## What TLS costs in a reconnect storm

`SessionBenchmark` opens 1,000 connections with 10 writers each at once, and times until all are aligned. The node was a
fresh single coordinator, on `table-sim --commit-latency 5,10`.

```sh
java -cp "coordinator/target/test-classes:dist/target/epochsink/lib/*" io.epochsink.coordinator.server.SessionBenchmark \
  HOST:PORT --coordinator-pid PID --connections 1000 --writers-per-connection 10 --epoch-interval 100ms [--credentials pki]
```

| Storm | Plaintext: time, node CPU | Mutual TLS: time, node CPU |
|---|---|---|
| 1 (cold node and client) | 1.59 s, 10.2 s | 3.75 s, 16.4 s |
| 2 | 1.16 s, 7.7 s | 2.11 s, 11.3 s |
| 3 | 0.54 s, 3.3 s | 1.38 s, 4.7 s |
| 4 | 0.63 s, 2.0 s | 0.64 s, 4.2 s |
| 5 | 0.59 s, 1.5 s | 1.44 s, 4.5 s |
| Then: reports saved per second | 72,700 on 1.56 cores | 63,800 on 1.54 cores |

TLS adds 1.4 to 3 ms of node CPU per connection once warm, and about 6 ms on a cold node. The CPU times include JIT
compilation. The reports were empty, and 100,000 a second were offered. A failover pays no handshake, because a writer
process already has a stream to every node; only a restarted node does, and it owns no job then.

## Bounds on a stream

- gRPC buffers without limit for a client that does not read, so `OutboundStream` writes only while the call is ready, and
  closes the stream at 32 MiB.
- A stream has one batch in progress at a time. That bounds the event loop's queue by the number of streams, and gives each
  a turn. Empty messages take two bytes on the wire and tens in memory, so a batch over 64 KiB is parsed in chunks, on one
  thread for all streams.
- **Wrong guess:** that `maxInboundMessageSize` tells the client why. In the test, the client of an open stream got only
  `CANCELLED`. gRPC's limit is now twice the protocol's, and the protocol's is checked by hand.
- gRPC's own connection hook runs after the handshake, which is the cost to limit. `ConnectionLimiter` therefore sits on the
  listening socket. The rate is per address, so that one client cannot use up the allowance of the others.

## Rolling restart

`bench rolling-restart --seed 1` (400 writers, 33,000 events/s, TLS) had no violation. Its stalls, against a target of 2 s:

| SIGTERM to | Stalls in seconds |
|---|---|
| The job's coordinator | 2.24, 2.75, 1.05, 1.65, 1.90, 2.47 |
| A writer process | 1.19 to 1.68 (8 times) |

In a second run the logs gave the parts: the handover took 0.21 to 0.50 s, and the writers had joined the new owner within
72 ms. The new owner then needed 0.42 to 0.80 s to align them, against 0.12 s at the job's start on the node that had just
adopted it. It is a JVM that has never loaded a table or written a manifest, which points to class loading as the cause.

Coordinators now warm the commit path up at their start (`WarmUp`). All runs with seed 1, none with a violation:

| Run | Load average | Stalls of 6 coordinator restarts, in seconds |
|---|---|---|
| The second run, without the warm-up | 30 to 105 | 1.96, 1.60, 1.64, 2.35, 2.35, 2.15 |
| With it; no class archives yet, and a second cluster on the machine | about 80 | 8.68, 8.68, 2.06, 1.36, 2.79, 8.07; writers' restarts 2.07 to 5.88 |
| With it | 60 to 67 | 1.28, 1.58, 1.24, 1.21, 1.34, 1.12 |

The last run meets the target. The one before misses it widely; overload is the likely cause, but it was not traced. The
comparison should be repeated on an idle machine.
