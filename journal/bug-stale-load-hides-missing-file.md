# A stale load hid a missing file from the audit

**Found by** a model reviewer. Release 0.5.0 has the same code.

**Symptom.** A file of a retained snapshot, other than the head, is missing, and `audit` exits with 0.

**Cause.** After a failure the audit loads the table again, and ignores a snapshot that has expired. A stale load that preceded the snapshot lacked it too.

**Fix.** Only a load that has reached the snapshot's sequence number shows its expiry.

**Cost.** A snapshot that is created and expired within a replica's lag can be reported as damaged.

**Test.** `LiveFileAuditorTest` failed before the fix.
