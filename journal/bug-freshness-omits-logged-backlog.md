# Freshness omitted a backlog, and an idle job raised the stall alert

**Found by** model testers of release 0.5.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Freshness was 11.5 s, while records that a writer had read 22 s earlier were unsaved. | It counted from the last saved epoch's close, also if a limit had kept records out of that epoch. | Such an epoch advances it only to the saved-through time. | `StallStatusTest.freshnessCoversTheBacklogInAWritersLog` |
| `EpochsinkJobStalled` fired for a healthy job with `idle_epoch_interval: 5m`. | The rule expected an epoch in each minute. | It omits a running job without a blocker whose freshness is under a minute. | `alerts-test.yaml` |

During a backlog, freshness is an upper bound: reports do not have the age of a log's oldest record. The histogram of epochs keeps its definition, from the previous close.
