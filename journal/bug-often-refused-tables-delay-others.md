# Tables that the catalog often refused delayed the healthy ones

**Found by** a tester (a model), before the [scheduler](throttling.md) was released. A catalog answered 75% of the commits of 10 of a node's 16 tables with 429.
The other six waited up to 17.5 s between commits, and 1.5 s in 0.5.0.

**Cause.** Two refused tables put all tables of the node into one queue. Refused calls used its permits without raising the accepted rate, and kept their priority.
Each accepted call reset a table's count of refusals, so it rarely left the queue.

**Fix.** A table that was not refused in the last two minutes needs no permit 7 s after its last call. It needs none at all while over 40% of the calls of the refused tables are refused.
Under a limit of the whole catalog the queue keeps that ratio lower, and if it does not, the exempt table is soon refused too.

These are the longest intervals between a table's accepted calls in seconds, in the model of `CatalogSchedulerTest`. The last two columns have 10 seeds.

| A table that was never refused | 20 tables share 5 calls/s | 60 share 15 | 300 share 20 | Healthy, in the first 30 s | Healthy, later |
|---|---|---|---|---|---|
| Waits like the others, as before | 7.3 | 10.6 | 71.6 | 19.8 | 24.1 |
| Needs no permit | 13.4 | 22.0 | 75.1 | 1.0 | 1.0 |
| Waits at most 4 s, and not after 4 accepted calls | 16.3 | 24.0 | 80.7 | 4.0 | 1.0 |
| Waits at most 6 s | 7.8 | 10.6 | 75.2 | 6.0 | 6.0 |
| Needs no permit above a ratio of 40% | 7.3 | 10.6 | 76.0 | 19.8 | 1.0 |
| That, and waits at most 6 s | 7.8 | 10.6 | 76.9 | 6.0 | 1.0 |
| **That, and waits at most 7 s** | 7.3 | 10.6 | 78.5 | 7.0 | 1.0 |

The second row was the obvious fix. Under a shared limit some tables are never refused by chance, and took the others' share: 8 tables at 2 calls a second caused 6,385 refusals instead of 77.
It failed two existing tests, and the row with 6 s failed one.

In one run of the tester's case on real processes, the healthy tables had a median of 1.0 s and a maximum of 7.4 s.

**Cost.** With 300 tables at 20 calls a second, the model has 3,133 refusals in two minutes instead of 2,533. A healthy table can still wait 7 s when the refusals begin, or for as long as their ratio stays below 40%.

**Test.** `CatalogSchedulerTest.tablesThatAreOftenRefusedDelayOthersOnlyAtFirst`.

**After an outage.** A second tester (a model) found that a catalog outage of 5 s marked every table as refused for two minutes, so healthy tables waited up to 13.2 s. An outage now clears those marks.
The test's case with an outage failed before, with intervals of up to 18 s. A single refusal outside an outage still subjects a table to the queue for two minutes.
