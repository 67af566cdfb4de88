# The Kafka source

These decisions were made for Kafka's consumer, which [a client of our own](kafka-fetch-client.md) has since replaced.

## Detecting a recreated topic before its records are saved

A consumer with `assign` follows a recreated topic at its old position, and its API exposes no topic id. If the new topic
is already longer than that position, no error occurs, and the job would save the new topic's records and skip its start.

| Option | Problem |
|---|---|
| Compare the id periodically | Records of the new topic are saved between two checks. |
| Describe the topic after every poll | Up to 40 requests a second per process, each listing every partition. |
| **Describe it after each metadata update of the consumer** | Chosen. It costs one request per update. |

The consumer fetches by topic id and changes that id only in `Metadata.update`, which notifies each deserializer that
implements `ClusterResourceListener` (read in the sources of kafka-clients 4.4.0). With that notification disabled,
`stopsTheJobBeforeAppendingARecordOfARecreatedTopic` fails: the consumer reports nothing.

The admin client's broker can still report the old id, so the [consumer's own ids](bug-recreated-topic-and-stale-broker.md) are compared too.

## Detecting a truncation after a seek

The consumer validates its position against the leader epoch of the last record that it fetched, but `seek(offset)` clears
that epoch. The source seeks after every pause, error, resumption and change of owner. A partition that had been truncated
and had grown again was then read from the old offset, and the new records before it were lost silently. That included
`job resume` after the consumer had reported the truncation.

| Option | Assessment |
|---|---|
| **The leader epoch in each report and checkpoint** | Chosen, as a fingerprint that JSON Lines uses too. Exact. It changed the writer log, the session protocol, the replicated state and the ledger. |
| The leader epoch in the high bits of the offset | Offsets in dead letters and in the ledger would no longer be Kafka's |
| Commit a new leader epoch to the group before its first record is appended | Exact, but a late commit of a former owner would stop a healthy job for good |
| Mirror each saved offset with its leader epoch | Built first. Every stored pair is true, so there is no false alarm. It lags by up to 2 s, and a truncation in that window was missed. It remains for offsets without a fingerprint. |

The fingerprint is logged with every record, at 4 bytes each, because an epoch can end at any record and a restarted writer
replays records that no running source has seen. Asking the source at the cut would have left that replay unchecked.
[Missed truncations](bug-missed-truncations.md) has the later additions.

## A poll that decompresses gigabytes

3,000 records of 900 KB compress to 316 KB, so one fetch held them all and one poll decompressed them all.

| Option | Assessment |
|---|---|
| A small `max.poll.records` | The bound is still that count times an unknown size, and small records pay for many polls |
| Append from the deserializer | It receives no partition or offset |
| **Throw from the deserializer at a byte limit** | Chosen. `CompletedFetch` returns the records so far and retries that record in the next poll, without a fetch. It logs an error each time, so its logger is off. |

The client also allocates one record whole, whatever its size, before any deserializer runs.

| Option | Assessment |
|---|---|
| Catch the `OutOfMemoryError` | The launcher exits on one, and an allocation that just fits fails other threads |
| A fetch client of our own | It would repeat leader discovery, fetch sessions, truncation checks and aborted transactions |
| **Replace the iterator of compressed batches** | Chosen. It uses five private fields of kafka-clients, so every Kafka test fails if an upgrade renames one. |

In one microbenchmark on a loaded machine, with zstd batches of 300 records of 500 bytes, a record took 525 ns of CPU instead of 467.

## Starting at a time

The broker's search returns the first batch with a later timestamp, which can be a transaction marker, with the broker's time, or
an aborted record. Filtering by time while reading would need a stored flag for "has started". So discovery continues the search
with a `read_committed` consumer, and the result is an ordinary start offset. An offset out of range is refused at the same step,
because a slice's start offset never changes.

## Which errors stop a job

Only `RetriableException` used to be retried. Now the list is of permanent errors: corruption that recurs three times, lost or
truncated offsets, and a deleted topic. A retry pauses only the affected topics, so that it delays no other job of the consumer.

## Offsets that retention has deleted

A command that names offsets to skip needs a new log record, and is out of date when it arrives, because retention goes on.
`on_lost_offsets: bad_record` needs no change of the protocol: the gap is one rejected record whose next offset is the
partition's start, so it is committed exactly once, with the epoch that passes it.

## An error of a shared consumer

Errors of a fetch carry no partition. Most name it in their message, but an invalid format version does not, so matching
messages was rejected. Probing one topic at a time would stall the others. The fetcher halves its topics instead: each step
pauses its jobs for 500 ms and adds a consumer, and an error that does not recur stops no job.

## A freshness p99 of 11 s

In two `steady-kafka` runs some partitions were 10 to 15 s behind. Logging each event's delay until the broker's
acknowledgement, in the load generator, showed the same delay there: the events had not reached Kafka. The generator keeps one
request in flight, and a request holds one batch per partition, of 16 KiB by default. While the broker was cold, that was less
than the five hottest partitions received, and the hottest took 50 s to catch up. The source was not at fault, and the events'
schedule is unchanged. 60 s, seed 1, on 8 cores of a loaded machine:

| `batch.size` | Worst acknowledgement delay after 10 s | Freshness p99 |
|---|---|---|
| 16 KiB | 15.1 s | 15.08 s |
| **164 KiB** (half of the buffer, divided by the partitions) | 4.8 s, and under 1 s from 14 s on | 1.97 s |

That was half of the cause. With large batches, seed 3 (180 s) still had a p99 of 8.48 and 6.47 s while the machine's load
average was near 200 and 60, and of 1.77 s in a third run. In the second of these the cold broker acknowledged the median
partition 7.7 s late. The harness now sends 10 s of events to another topic before a run. The worst delay in the run's first
20 s then was 0.9 s, against 14.2 and 4.9 s in the two traced runs without it. With both changes, seeds 1 to 3 had a
freshness p99 of 1.80, 1.73 and 1.68 s (floors 1.63, 1.58 and 1.52), on 8 shared cores at a load average of 20 to 50.

## Backpressure

`Consumer.pause` keeps a paused partition's fetched records, up to 1 MiB each, and a store outage pauses all of them. The
source removes the partition from the assignment instead, which drops them, and seeks back when the log has space. That
costs one repeated fetch per pause. This choice comes from reading the client; the two were not measured.

## Batching fetches

`bench steady-kafka --duration 30s`, 33,000 events/s over 400 partitions and 8 writer processes, one run each on a
loaded machine:

| Settings | Writer cores | Freshness p50 |
|---|---|---|
| Kafka's defaults: `fetch.min.bytes=1`, `fetch.max.wait.ms=500`, `max.poll.records=500` | 1.92 | 1,043 ms |
| **256 KiB, 25 ms, 4,000** | 1.51 | 1,114 ms |

Batching saves a fifth of the CPU. It can add at most 25 ms to a record's delay, so the rest of the difference in
freshness is noise. `--kafka-properties` restores Kafka's defaults.

## Idle partitions

`Consumer.currentLag` keeps its last value while a broker is down, so a partition on that broker would look idle, and the
source-time watermark would pass it. A partition without records is therefore marked caught up only by a successful
`listOffsets` request, once every 2 s for all partitions of a job in the process.
