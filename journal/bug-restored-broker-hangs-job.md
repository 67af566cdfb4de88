# A resumed job hung after a broker's restore

**Found by** a model tester. A broker was restored to a lower leader epoch while the job was paused. The resumed job neither read nor stopped.

**Cause.** A consumer ignores metadata below the highest leader epoch that it has seen, and it outlives a paused job.

**Fix.** After three consecutive [probes of all brokers](bug-deposed-kafka-leader.md) with a lower leader epoch, the consumer is replaced. The new one reports the truncation.

**Test.** `KafkaRestoreTest` timed out before the fix. The tester's case passes. A first test, which only sought with a high leader epoch, passed without the fix and was dropped.

**Cost.** The consumer's other partitions pause for 0.5 s, and reconnect.
