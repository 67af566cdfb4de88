# A denied subject made dead letters of records with a new field

**Found by** a model tester that read [the wait for a denied subject](bug-denied-subject-makes-dead-letters.md).

**Symptom.** The registry denied the subject. One version added a field, and replaced or renamed a field of a later nested record. Its records became `ambiguous_field` dead letters instead of waiting.

**Cause.** Only a record's first failure was checked, here the unknown field. The failure that needs the subject's versions came from the trial on the extended schema.

**Fix.** The check takes the record's final failure. It is skipped once an earlier record has requested a change: the trial then includes a layout that is not stored yet, and the epoch is decoded again anyway.

**Tests.** `DeniedSubjectTest.replacedAvroFieldAfterANewFieldWaits` and `renamedProtobufFieldAfterANewFieldWaits`. Both failed with the earlier check.

**Regression.** The epoch is [not always decoded again](bug-denied-subject-beside-a-deferred-change.md).
