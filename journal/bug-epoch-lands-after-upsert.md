# An epoch in flight landed after `write.upsert.enabled` was set

**Found by** a model tester of release 0.3.0. The job stopped, and a delayed request then appended 10 keys a second time.

**Cause.** A change of a property does not move `main`, so the request stayed valid.

**Fix.** A committer that sees the property on the base of its last request with epochs commits an empty snapshot.

**Test.** `EpochVerifierTest.requestInFlightIsFencedOnceUpsertIsEnabled` failed before the fix.

**No fix exists** for a request that the catalog applies before that snapshot: no requirement of the REST protocol asserts a property.
