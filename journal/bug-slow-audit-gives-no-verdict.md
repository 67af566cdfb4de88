# A slow `audit` took minutes, and gave no verdict

**Found by** a model tester of release 0.5.0, with a grace period of 1 s and Avro reads of 4 s. The audit of a correct table ended with `NOT VERIFIED` after about 3 minutes, or exceeded the case's timeout of 4.

**Causes.** After one missing manifest list, it read the list of each snapshot in sequence, although they had all expired. Then the check of dropped deletes read the head's list again, which had expired meanwhile,
and that restarted all checks of the files, three times.

**Fix.** It skips the snapshots that its latest load lacks, and keeps the head's manifests from their first read.

**What remains.** If the head's own files expire before their first read in each of three attempts, there is no verdict.

**Test.** `AuditTest.checkOfTheHeadOutlivesItsManifestList` failed before.
