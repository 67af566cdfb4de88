# A second update restored the payload digest of 0.3.0

**Found by** a model tester. Release 0.3.0 submitted a job with `on_tombstone: skip`, which was paused with unsaved records. One update removed the option and mapped the key, and a second removed the mapping. The logged tombstone gave no dead letter.

**Cause.** `computeUpdatedPayloadDigest` avoided only the current digest. The second update returned to 0, which 0.3.0 stored for `skip`, so the writer kept its log.

**Fix.** An update keeps the XOR of the stored and the computed digest constant. Two specs of one job then have equal digests exactly if their payloads are equal, so an update that is reverted keeps the logs.

**Tests.** `SourceSpecsTest.updatesReturnToAPayloadDigestOnlyWithItsPayloads` failed before the fix. `test_recurring_payload_digest.py`, the tester's case, passes.

**Cost.** Such a job never returns to the computed digest. If it is submitted again after a loss of coordinator state, its writers read their unsaved records from Kafka again.
