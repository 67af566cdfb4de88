# The shared Kafka fetcher waited once for each partition

**Found by** a model tester of release 0.5.0. Another job on the same fetch client waited for 16.1 s while 600 expired partitions started, and for 17.3 s while a registry hung for 800 partitions.

| Cause | Fix | Test |
|---|---|---|
| Each offset below the log's start cost one blocking `ListOffsets`. | The partition pauses, and the lookups are merged for each broker by `EndOffsetRequests`. | `KafkaOffsetsTest.lookupOfALogStartDelaysNoOtherPartition`, which fails if the lookup blocks |
| Each partition waited 20 ms for the same schema request. | The 20 ms count from that request's start. | `SchemaLookupTest.partitionsShareOneWaitForAHungRegistry`, which took 21 s before |

Records with many distinct unknown schema ids still cost 20 ms for each id, and the creation of a fetch client still blocks on one request for the brokers.

**A wrong guess.** A new fetch client was thought to need a live bootstrap broker. A test that killed that broker before the first assignment passed on the unchanged code, so nothing was changed.

**A related wait.** A start offset on a compacted topic whose last batch is missing waits if the writer cannot read the topic's policy. That is consistent with [gaps](bug-kafka-gap-without-permission.md), but the message
said only `no batch arrived`. It now names `DescribeConfigs`; `StartFingerprintsTest.missingLastBatchNamesThePermissionThatExcusesIt` failed before.
