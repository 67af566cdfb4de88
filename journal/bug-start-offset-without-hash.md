# A start offset lost its hash, so a restored broker skipped records

**Found by** two model testers of release 0.5.0.

**Symptom.** A job started at `latest`, and its broker was restored from a backup before the first epoch. 20 of 40 new records were skipped, with a healthy status.

**Cause.** In 0.5.0, a partition for which a fetch response had no room counted as read, and kept only its leader epoch. The [fetch client](kafka-fetch-client.md) asks again, which removed that trigger.
The mistake remained elsewhere: any error or timeout ended the read with a warning, and left every unread partition without a hash.

**Fix.** Only a damaged batch, which a start offset may be meant to skip, leaves its own partition without a hash. So does a compacted topic that returns no batch. After any other failure
no slice is added, status shows the error, and the scan is repeated.

**Tests.** In `StartFingerprintsTest`, `corruptBatchCostsOnlyItsOwnPartitionItsHash` and `refusedFetchGivesNoFingerprint` failed before the fix. `hashesBatchesThatExceedTheFetchLimit` covers the first trigger, and already passed.
