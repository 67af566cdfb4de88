# Deduplication

## Problem

With 1% of the events resent, the manual's billing query overbilled an hour by 0.5%. `GROUP BY event_id` made it 16 to 18 times slower, and a Flink
stage in front raised the rows' age from 0.7 to 6.3 s.

## What must hold

An epoch can be staged many times: before its close, after a limit, in a new round, by another process. If any staging sees a key of its own records, that
record matches itself and is lost. So the state is named like an offset. A slice's `KeyHistory` (its last file and a range of key indexes) is in the checkpoint and the
ledger entry, `Align` hands it out, and each report names the history that it started from. The coordinator refuses a report that does not continue the previous
epoch, or whose rows and keys differ in number. Memory is only a cache of that state, so a restore, a rollback or an eviction needs no code of its own.

## The index

| Option | Bytes per key | Why not |
|---|---|---|
| Open addressing, with an offset and a time in each slot | 40 to 80 | Expiry and rewinds need deletions |
| An immutable sorted run for each epoch | 16 | 300 probes for each record, or merges |
| **An append-only array with hash chains from new to old, as in deflate** | 20, and 4 to 12 for buckets | Chosen |

The figures are computed, and only the last option was built. Expiry moves an index, and a rewind pops entries and restores each bucket from its link. A staging changes
the window in place. The latest staging owns it, and an earlier one that still runs fails at its next access.

The digest is SHA-256, which the JVM computes with the CPU's instructions, of a salt and the key. Murmur3 is faster, but anyone can construct its collisions, and
a collision loses a row. The salt covers the columns' ids, so a key of another column never matches.

## The window

The first design stored a timestamp with each key. A window by the highest timestamp is emptied by one wrong record, and one by each key's own timestamp keeps a key
from the future forever, with its file. So keys expire in blocks of 256, by three quantiles of the block's timestamps, which also saves the bytes of the timestamps.
Blocks count rows and not epochs, so a backlog gives the same rows as live input. The price is that the window is a minimum, and a slow slice remembers more than it must.

## Loading

A linked list of files would take 300 serial reads for 5 minutes. Each section instead names its predecessors at the distances 1, 2, 3, 4, 8, 12, 16 and so on, so a load
is about five round trips deep. A report is accepted whole, so one read of a file serves all its slices.

## Not built

- Merging key files. A window of a day at 1 s has 86,400 for each process, and a load reads them all.
- Replays. They would have to go through the slice's owner, so the command is refused. Sending the record again has the same effect.
- Spilling. A window that does not fit the heap stops the job.

## Cost in staging

`java -Xmx3g -XX:+UseSerialGC -XX:ActiveProcessorCount=2 -cp 'writer/target/test-classes:dist/target/epochsink/lib/*' io.epochsink.writer.staging.DeduplicationBenchmark /dev/shm`,
on a machine with four times as many runnable threads as cores. With a full window of 9.9 million UUIDs, three samples of 1.65 million records took 1.92, 1.84 and 1.85 µs per record
without deduplication, and 2.84, 2.70 and 2.87 µs with it. A key took 25.2 bytes of heap. Loading all keys from memory-backed files, and staging one epoch, took 1.1 s.

In a profile, two thirds of the added Java samples are cache misses on the bucket and on the chain. A few filter bits in each bucket would spare most of the second kind; that is not built.

## Cost end to end

`bench resends --set cluster.writer_processes=2 --set cluster.coordinators=1`, once, beside the same scenario without deduplication and resends, on the same overloaded machine.
It has three kills of a process that holds half of the keys.

| | Without | With | Target |
|---|---|---|---|
| Writer CPU per event, including the recoveries | 8.5 µs | 13.0 µs | 15% more |
| Stall after each kill | 4.3, 4.4, 4.2 s | 5.4, 5.3, 6.8 s | 4 s |
| Uploads | 2.0 MB/s | 3.1 MB/s | |

Both targets are missed. Staging explains 0.9 µs of the difference, and the rest was not separated. The candidates are the key files, which are uploaded about twice because of early duplicates;
the copy that puts the timestamp before each Kafka value; the loads; and the serial collector's copies of a growing window.
