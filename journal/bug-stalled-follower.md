# A follower that did not replicate stalled its partition for 5 minutes

**Found by** a model tester, on real processes. With `client.rack`, the follower in the writer's rack was cut off from its leader, and left the in-sync replicas. The partition saved
nothing for 285 s, while its leader was healthy. No row was lost.

**Cause.** Such a follower answers fetches without records and without an error. `FetchClient` left a follower only after an error, a disconnection or `metadata.max.age.ms`.

**A wrong guess.** It looked like a regression of [the fetch client](kafka-fetch-client.md). Release 0.5.0, which has Kafka's consumer, had also saved nothing after 71 s, when the case ends.

**Fix.** The source already samples each leader's high watermark every 2 s. If the follower's high watermark is below that of the previous sample, the client asks the leader again.
The leader redirects it only to a replica that is in sync.

| Option | Why not |
|---|---|
| Seek after 5 s without progress | It misses a follower that replicates slowly, and reads a batch again every 5 s behind an open transaction, also without `client.rack`. |
| End every redirection after 5 s | Each healthy partition would discard a fetch every 5 s. |

**Tests.** `KafkaFollowerTest` timed out without the fix. In the tester's case, the records now wait 4.9 s after the follower has left the in-sync replicas.

**A regression of the first fix.** It left the follower at the sample, which discarded the response in flight. A second model tester showed that a healthy follower with `fetch.max.wait.ms=5000` was then never read.
The client now decides after a response, whose records it has delivered. `readsFromAFollowerWhoseResponsesAreSlow` timed out before.

**Cost.** One request to the leader every 2 s for a partition whose follower is in sync and over 2 s behind.

**Limit.** By Kafka's change history, a broker from before [KAFKA-14372](https://github.com/apache/kafka/pull/12877) also redirects to a follower that is not in sync, so the stall remains there.
