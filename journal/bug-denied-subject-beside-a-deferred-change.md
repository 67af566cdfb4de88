# A denied subject made dead letters beside a deferred schema change

**Found by** a model tester that read [the previous fix](bug-denied-subject-after-a-new-field.md), which had caused it. No release has this form of the bug.

**Symptom.** After a failover, one partition had a record with a new field, and another had records that needed the versions of a denied subject. Those became `ambiguous_field` dead letters instead of waiting.

**Cause.** The check was skipped after a request for a schema change, on the assumption that the epoch is then decoded again. The first epoch of a round defers the request, truncates only
that slice, and is committed.

**Fix.** A record that needs the subject repeats the pending request, so its slice is truncated too, or the epoch is decoded again. A check regardless of the request was not chosen:
the failure can come from a layout that is not stored yet.

**Test.** `DeniedSubjectTest.replacedFieldWaitsBesideADeferredChangeOfAnotherPartition` failed before the fix.
