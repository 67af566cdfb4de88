# Open bugs that testers found in the latest fixes

Testers (models) showed each on real processes, except the last, which is from reading. None has a fix or a test in the repository yet, and each has a row in the README.

| Bug | Cause | Proposed fix |
|---|---|---|
| The first update of a job's decoding after a rolling upgrade is not recorded, so a restore changes saved values | `RequirementCheck` skips a current job, so `decodings/` has no baseline, and the update is stored as one. | Each committer stores a missing baseline in the background. |
| A restore of the catalog and the coordinators' disks to just before an update changes saved values | In `DecodingHistory`, the lost change has the job's own record count, and the state is not behind the table. | Store the job's term or command digest with each decoding. |
| Uneven epochs leave rows out of order | `RewritePlanner` batches across manifests that another task has claimed. | End a batch at a claimed manifest. |
| One unreadable requirement stops every job of its table, where 0.5.0 stopped one | `StoredRequirements` reads all jobs' objects, since [requirements follow the table](bug-requirements-follow-the-name.md). | Put the kind and the topic in the object's name. |
| A replay refuses the dead letters of a job that continued after losing all its epochs | `ReplayTarget.isInputReleased` tests the dead letter's epoch, and not the watermark's. | Test the watermark's, if no successor can have read that input. |
| A running committer keeps its rewrite across a restore | It [notices a restore](bug-adopted-rewrite-has-a-lost-schema.md) only by the last sequence number. | Compare the task's schema before its commit. |
