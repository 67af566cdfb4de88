# Open bugs that testers found in the latest fixes

Testers (models) showed each on real processes, except the last, which is from reading. None has a fix or a test in the repository yet, and each has a row in the README.

| Bug | Cause | Proposed fix |
|---|---|---|
| Uneven epochs leave rows out of order | `RewritePlanner` batches across manifests that another task has claimed. | End a batch at a claimed manifest. |
| A replay refuses the dead letters of a job that continued after losing all its epochs | `ReplayTarget.isInputReleased` tests the dead letter's epoch, and not the watermark's. | Test the watermark's, if no successor can have read that input. |
| A running committer keeps its rewrite across a restore | It [notices a restore](bug-adopted-rewrite-has-a-lost-schema.md) only by the last sequence number. | Compare the task's schema before its commit. |
