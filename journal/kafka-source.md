# The Kafka source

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

One window remains: the consumer's broker already knows the new id while the admin client's broker still reports the old
one. The check of the job's first member, every 2 s, then stops the job, but some records may have been saved.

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
