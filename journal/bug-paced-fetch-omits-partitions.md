# Timed fetches delayed partitions that a response had omitted

**Found by** a model's review of [the fetch client](kafka-fetch-client.md), so no release had it.

**Cause.** A response has at most one batch above `max.partition.fetch.bytes`; the other partitions with such a batch get no records. The client fetched again at once
only if a partition that *had* received records was still behind. Otherwise a response of under 2 MiB looked like low traffic, and the next fetch waited for 200 ms.
So a broker delivered five such batches a second until a partition had two of them waiting. No record was lost, and the saved-through time stayed true.

**Fix.** Each position keeps the last stable offset that its broker has reported, because a fetch session reports it only when it changes. After a response that
has advanced any position, the next fetch is due at once if any position is behind that offset. A response without progress still waits, so that the client cannot spin.

**Test.** `BrokerSessionTest.fetchesWithoutDelayWhileAResponseOmitsTheRecordsOfAnyPartition` fails without the fix.
