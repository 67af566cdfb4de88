# A follower's offset range could count as the leader's

**Found by** a model's review of [the fetch client](kafka-fetch-client.md). Kafka's consumer decides in the same way. It was not seen in a running job.

**Cause.** With `client.rack`, `OFFSET_OUT_OF_RANGE` counted if the position had no redirection to a follower when the response arrived. A redirection expires after
`metadata.max.age.ms`, also during a fetch. A follower whose retention had run before the leader's would then stop a healthy job as truncated.

**Fix.** The error counts only if the broker that has answered is the position's leader.

**Test.** `BrokerSessionTest.reportsAnOffsetOutOfRangeOnlyFromTheLeader` fails without the fix.
