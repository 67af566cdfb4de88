# A restore of the catalog and the coordinators to just before an update changed saved values

**Found by** a model tester of [the check of decodings](bug-restore-changes-decoded-values.md), on real processes.

**Symptom.** Both were backed up while the job was idle. After an update of `timestamp_unit`, 10 records and the restore of both, the job ran by itself with its old unit, and those rows got times in 1970.

**Cause.** The lost change had the job's own record count, and the state was not behind the table. So the restore looked like an update back to the old unit.

**Fix.** A job's first adoption and each update store its term in `JobState.spec_term`, and each decoding has the job's value. An adopted job stops if its keys differ from the last decoding, and its
`spec_term` is lower. Terms restart after a restore and in a new cluster, so a job with equal keys and a lower term stores another decoding, with which its next update is compared.

| Option | Why not |
|---|---|
| Stop unless this process has seen the update | An update that is followed by a failover or a restart would stop a correct job. |
| Store the job's command digest | A pause or a rescale changes it too, and digests have no order. |
| Set the term at the submission | It was built first, and changed the effect of a record in the fixture of state version 6. |
| Compare with the owner's term | Each restart after the restore raises it. |
| Compare with `verified_term` | A resumption clears it, and two quick updates skip a value. |
| A flag that an update sets, and its verification clears | A committer of 0.5.0 or a late upload leaves different keys without the flag, which stops a correct job. |

**Tests.** `ResubmissionTest.restoreOfTableAndStateToJustBeforeAnUpdateStopsTheJob` failed before the fix. In the tester's case the job now fails with `lacks an update`.

**Cost.** Two fields of state version 6, and one of the decoding object. An update before every node runs this release has no term.
