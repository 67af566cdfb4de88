# One 403 ended the renewal of a bearer token

A model tester of release 0.3.0 submitted a job for a forbidden table, after the configured `token` had expired. Every job of the node stopped.

**Cause.** A 401, 403 or 419 discarded the connection, which held the only valid token. The next one began with the configured token.

**Fix.** With `token` and no `credential`, a new connection replaces the old one only once it has loaded a known table. Connecting is no proof, because a catalog may serve its configuration to anyone.

**Test.** `RestAuthenticationTest.forbiddenTableDoesNotDiscardTheOnlyValidToken` failed before the fix.

**Cost.** The refused call makes that attempt, at most every 2 s.
