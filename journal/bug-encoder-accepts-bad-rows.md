# `RowEncoder` accepted rows that became dead letters

**Found by** a model tester of 0.3.0.

**Symptom.** A map with the keys `1` and `1L`, and a partition value of 3,000 bytes, were encoded without an exception.

**Cause.** Only staging compared encoded keys, and applied the partition spec.

**Fix.** The encoder does both, with the spec of the layout from which it was created.

**Test.** `RowEncoderTest.refusesMapKeysWithOneEncoding` and `refusesAValueThatHasNoPartition` failed before the fix.

**Cost.** Map keys that are not strings are encoded twice.
