# The simulator's object store

The fleet uploads 24,000 objects of 7 KB a second, in bursts at each epoch close. The simulator must take them without
becoming the limit of a benchmark.

## Layout

One file per object would mean 14 million inodes in ten minutes, so objects are appended to segment files and indexed
in memory. A delete overwrites one state byte of the record. Tombstone records were rejected on paper: a tombstone has
to be kept until every older copy of its key is reclaimed, which couples the compaction of different segments.

Table pointers and the commit history are objects in the same store. The pointer names the call that wrote it, so a
crash between the swap and the history update is settled at the next start.

## Measurements

`ObjectLoad` (in the test sources) sends bursts of 24,000 PUTs over 256 connections. One process with 4 I/O threads, on
a shared 32-core virtual machine with other work running; ranges are over the bursts after JIT warm-up.

| Change | PUT/s within a burst | CPU per PUT |
|---|---|---|
| One active segment | 27,000-31,000; 11,000-18,000 in the last three of 12 bursts | 100-180 us |
| Eight active segments, selected by thread | 42,000-50,000 (8 bursts) | 81-101 us |
| `--fsync`, waiters share a monitor | 5,300-5,600 | 360-390 us |
| `--fsync`, waiters share the future of the running sync | 14,800-15,600 | 340-350 us |

A later run of 20 bursts with eight segments, on a quieter machine, held 48,000-58,000 PUT/s throughout, and its
480,000 objects took 244 bytes of heap each. GET ran at 56,000-68,000 a second over 32 connections.

One segment was limited by its append lock, which is held during the write call. The slow last bursts began after
1.5 GB had been written; write-back is the likely cause, but was not confirmed. With a monitor, a thread that started
the next sync blocked those that the previous sync had already covered.

`--fsync` is off by default: it cuts throughput to a third and adds the disk's latency to the drawn one. A process
crash loses nothing without it. Runs that cut the power of the simulator's machines need it.

## Sharding

| Option | Cost per PUT with N shards |
|---|---|
| Any shard forwards to the owner | The body crosses the network twice for (N-1)/N of the requests |
| Redirect to the owner | Two requests from the client, the first with its body |
| Store at the receiver, and register the key with an owner | One small extra round trip, but `If-None-Match` and deletes span two processes |
| The client selects the endpoint by a hash of the key | None |

The last is the fast path and the first the fallback, so stock clients work with one endpoint. These options were
compared by reasoning, not by measurement.
