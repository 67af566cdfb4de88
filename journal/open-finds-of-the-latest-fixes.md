# Open bugs that testers found in the latest fixes

Testers (models) showed each on real processes. None has a fix or a test in the repository yet, and each has a row in the README.

| Bug | Cause | Proposed fix |
|---|---|---|
