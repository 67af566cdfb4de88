# Open bugs that testers found in the latest fixes

Testers (models) showed each on real processes. None has a fix or a test in the repository yet, and each has a row in the README.

| Bug | Cause | Proposed fix |
|---|---|---|
| A replay refuses the dead letters of a job that continued after losing all its epochs | `ReplayTarget.isInputReleased` tests the dead letter's epoch, and not the watermark's. | Test the watermark's, if no successor can have read that input. |
