# An open Kafka transaction moved a healthy pool job

**Found by** a model tester of the fix of false idleness. With transactions of 40 s beside a busy partition, the pool moved the job at each one, with "cannot read its source", and the job had no source time after 175 s.

**Cause.** That fix stopped calling `markCaughtUp` for a fetch that ends at an open transaction. The call was also the only sign for `SliceWatchdog` that the partition was being read.

**Fix.** Such a fetch is recorded separately, and the watchdog asks the source for it (`Source.isWaitingForProducer`).

**Second fix.** If no partition of the consumer returns a record, a poll reports no position, so the job still moved. A partition that has not advanced since an end sample found it behind now also gets a `read_committed` ListOffsets request with each sample, and counts as read if it is at that offset. `KafkaSourceTest.onlyPartitionOfAConsumerWaitsForAnOpenTransaction` fails without it. The consumer's cached lag was rejected as evidence, because it stays 0 on a consumer that is stuck.

**Tests.** `KafkaSourceTest.partitionIsNotCaughtUpWhileAnOpenTransactionGrows` now also waits for that sign, and timed out without it. The tester's case on real processes failed 2 of 2 before the fix, and passes now.
