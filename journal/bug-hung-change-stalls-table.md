# A hung replay or retirement stopped the other jobs of its table

**Found by** a model tester of release 0.5.0.

**How it showed.** Storage did not answer reads of one job's replayed files, or of its job records during `job retire`. Another job of the table saved nothing for 41 s at a time, or for the whole 60 s.

**Cause.** Epochs raced with the *call* of a change after 3 s, but nothing was sent while its *build* ran, and these two builds read storage.

| Option | Result |
|---|---|
| Abandon the build after 3 s | By reading, a change whose build takes longer never lands on a busy table. |
| Read before the build, and keep the result | Not built. The checks of a replay depend on the base, and its files must be checked shortly before the commit. |
| Abandon it after 3 s; if it then succeeds, give the next build twice its duration | Chosen. A hung read never succeeds, so it never gets more than 3 s. |

A job's schema change and a fence now overtake such a request too.

**Tests.** `OtherJobFaultTest.hungBuildOfARetirementDelaysNoEpochOrSchemaChange`, and `retirementWithASlowBuildIsAppliedToABusyTable` for the first option's starvation.

**Cost.** A change whose build takes over 3 s is built twice. An abandoned build is a request that is never sent, which the models already permit.

**What remains.** If the reads take over 10 s and succeed, the second build delays epochs beyond P9, once.

**A bug in this fix,** found by a tester (a model): only the last slow build's duration was kept, so two slow changes starved each other. Each now has its own. Test: `twoSlowRetirementsDoNotStarveEachOther`.
