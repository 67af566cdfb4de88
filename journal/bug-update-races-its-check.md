# An update skipped its check if it preceded the record of the previous check

**Found by** a model tester, by reading. Unit tests with a whole committer confirmed it.

**Symptom.** A job's change of `timestamp_unit` was not stored in `decodings/`, so a later restore of the catalog did not stop it.

| Cause | Fix |
|---|---|
| The verification of the term before the update was applied after it, and made the job count as current. | Only the verification of the job's present term does. |
| An adoption that was checked with the previous spec had the same effect. | It has the job's command digest, so it is ignored after an update, and the committer checks again. |
| An update back to the previous spec used that spec's cached result, while the check of the spec in between stored its decoding. | The start of a check drops the cached result. This cause is from reading, and has no test. |

**Test.** Both cases of `ResubmissionTest.updateThatPrecedesTheRecordOfACheckIsCheckedToo` failed before the fix.

**Cost.** A verification that arrives after its term has ended can cost one more empty commit.
