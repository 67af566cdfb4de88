# A retried epoch was committed without its staged file

**Found by** a model tester of release 0.3.0. The file was deleted during a catalog outage of under 5 s.

**Cause.** Only epochs over 5 s old were checked.

**Fix.** An epoch is also checked once one of its calls has failed.

**Test.** `EpochVerifierTest.youngEpochIsCheckedBeforeItsCallIsRepeated` failed before the fix.

**Cost.** The retry waits for two reads, and one `HEAD` for each file.
