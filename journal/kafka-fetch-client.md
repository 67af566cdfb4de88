# A fetch client of our own

## The problem

`kafka-live` (one process, 800 partitions, 33,000 JSON records/s) took 30 µs of CPU per record. In a profile, `KafkaConsumer.poll` had 57% of the
process, and `prepareFetchRequests` alone 27%: several lookups for each assigned partition in each poll, whether or not it had data. The source also opened 20
private fields of the consumer, to bound its memory and to see batches, leader epochs and topic ids.

## Options

| Option | Result |
|---|---|
| Poll the consumer at most every 50 ms | 0.97 to 0.83 cores in an earlier prototype. The consumer prepares requests on each wake-up within a poll, and a response wakes it many times. The reflection stays. |
| The public consumer without reflection | Not built. It cannot bound a response or a decompressed record, and hides the batches that the truncation checks need. |
| Sockets and the wire protocol of our own | Not built. It would repeat TLS, SASL, re-authentication, version negotiation and throttling. |
| **Requests of our own on `NetworkClient`** | Chosen. Its classes are internal too, but the compiler checks them. |

## Design

- **Nothing is buffered.** A response goes to its partitions' listeners, and its array is reused. A position advances only over records that were read, so the client cannot skip one.
  Sending the next fetch before appending would overlap the broker's work with ours. It was rejected because it doubles the memory, and wastes a response whenever a log is full.
- **Each seek is a new position,** and a response counts only for the position and request id that it was sent for. That replaces the separate checks for stale validations and topic ids.
- **An error names its partition,** so a fetcher no longer splits in halves to find a corrupt topic. Only a response that is too large to read names none; each topic of that request is then fetched alone.
- **Kafka's `FetchSessionHandler`** computes incremental requests. It visits every partition for each request, which was 1% of the process at about ten requests a second.
- **Fetches are timed to the close.** `CloseForecast` expects a close one interval after the last. From 45 ms before it until it happens, fetches are 25 ms apart, as they always were. Otherwise they are 200 ms or 2 MiB apart.
- **Small reads wait 1 ms.** A broker sends each partition with a `sendfile` of its own, and each woke the thread: `read` and `epoll_wait` had 12% of the process.
- **Status per writer.** Each of 400 writers searched all 800 slices for its errors once a second, which was 3%.

## Measurements

Single runs on a shared machine with a load average of 40 to 120, where everything takes up to twice its CPU time. [The manual](../docs/performance.md) has the figures of a quiet one.

| `kafka-live`, µs per record | Writer | The fetcher's share |
|---|---|---|
| Kafka's consumer | 30.1 | 70% |
| This client | 13.9 | 34% |
| With the delay of small reads, status per writer, and [the log in memory](memory-first-log.md) | 10.0 | 24% |

The broker's CPU time fell from 1.09 cores to 0.53.

**TLS ran without the processor's AES instructions.** With `bench-sources --kafka-tls`, AES-GCM had 56% of the writer. Only C2 has those intrinsics, the launcher raises its threshold to 100,000
calls, and TLS makes one call for 16 KiB. A lower threshold for `com.sun.crypto.provider` alone brought that share to about 3%. It applies to uploads over HTTPS too. A process with one writer has no C2, and still pays.

**A wrong guess:** that one process stayed at 1.4 cores because one thread compresses each partition's file. Files already end at 16 MiB. The fetcher's thread has a fifth of the CPU time, so it is no limit either.
What remains is the size of an epoch: first a fixed 64 MiB, and now what the staging memory holds.

## Tests

`FetchClientDifferentialTest` compares the client with Kafka's consumer on three brokers, with seeded histories of transactions, codecs, leader changes and compaction. `PartitionRecordsTest` compares the
parsers on old message formats and 20,000 malformed batches. Two of their first failures were the tests' own: a broker refuses a second re-authentication within a second, and
`listTransactions` fails while a broker is connecting.

A review against the consumer's source found that its `seek` also refuses leaders older than the position's epoch. Without that, a deposed leader's answer would stop a healthy job as truncated.

## Still open

- Under a backlog the source reads ahead until the log spills, and writing and reading the spilled records takes about a sixth of the CPU time. Reading less far ahead would also make epochs smaller; it was not tried.
- The admin client and the first response of a SASL handshake still get their size limits by reflection (`AdminClients`). Removing that needs offset commits and lookups on `BrokerConnections`.
- `NetworkClient` needs a response's whole buffer before it reads, so [slow large responses](bug-kafka-response-stalls-other-jobs.md) still delay others of their size class.
