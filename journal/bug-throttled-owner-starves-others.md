# A throttled prefix or table delayed the others

**Found by** a model tester, before the [schedulers](throttling.md) were released.

**Symptom.** A store accepted 3 PUTs a second for one job's prefix, and another job of the process saved nothing for 20 s. A catalog refused three tables of a node, and its fourth committed nothing for 13 s.

**Cause.** Both queues release the oldest request first, and a refused request kept its age. The guard for [a refused prefix](bug-refused-prefix-takes-every-permit.md) needed eight refusals in a row,
and each accepted PUT reset it.

**Fix.** For uploads, an accepted request now cancels one refusal of its owner instead of all, and a retry precedes only the requests of the last 2 s. A table loses its priority at its fourth refusal.

That count is a trade-off. These are the longest waits in seconds, in the model of `CatalogSchedulerTest`:

| Refusals with priority | 20 tables share 5 calls a second | A healthy table beside 3 refused ones | Beside 5 |
|---|---|---|---|
| 1 | 13.6 | 1.7 | 1.7 |
| 2 | 11.9 | 1.9 | 1.9 |
| 3 | 12.0 | 2.4 | 2.8 |
| **4** | 7.3 | 2.9 | 4.0 |
| 5 | 7.3 | 3.4 | 5.1 |
| All, as before | 6.6 | 6.2 | 8.9 |

**Tests.** `HedgedUploaderTest.uploadsToAThrottledPrefixDoNotPrecedeThoseOfAnotherOwner` and `CatalogSchedulerTest.firstRefusalsOfSomeTablesDoNotStallAnotherOfTheirNode` failed before the fix.
Two drafts of the first passed without it: their first burst was refused as a whole, which the old guard handled.
