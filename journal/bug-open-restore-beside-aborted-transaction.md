# Open: an aborted transaction hides a broker's restore

**Found by** a model tester of [the truncation check](bug-missed-truncations.md). A broker was restored under a paused job, reused its leader epoch, and grew past the job's offset.

| Trigger | Rows of 1,400 | Cause |
|---|---|---|
| 1,100 aborted records had followed the job's last record | 249 | The fingerprint has 10 bits for the distance to that record, and drops its hash beyond that. |
| The new log has a transaction marker at that record's offset | 1,352 | An absent record counts as compacted. |

**No fix was tried.** The first needs a hash of a marker or batch. The second needs the batch headers of the fetch, or proof that the topic was never compacted.

**Test.** `test_restored_transactions.py`, as an expected failure.
