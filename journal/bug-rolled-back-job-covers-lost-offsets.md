# A rolled-back job hid the offsets that a restore had lost

**Found by** a model tester that combined the manual's procedures.

**Symptom.** A Kafka job lost all its epochs to an accepted rollback. Its successor read the topic again, and handed over to a third job. After a restore from before the successor,
the third job proposed a `start_from` at the end of the rolled-back offsets, which skipped 865 saved records. `audit` reported them.

**Cause.** `LostOffsetReader` took the ranges of every watermark as saved. The other readers of watermarks already omit a job without epochs on `main`.

**Fix.** Such a job has empty ranges, as in `SuccessorCheck`. Omitting it instead would make its own recorded offsets look lost.

**Test.** `LostOffsetReaderTest.jobWhoseEpochsWereAllRolledBackCoversNoLostOffsets` failed before the fix.
