# A Spark stream committed a batch twice on Nessie

Found by a model tester.

**How it showed.** A Spark stream appended to a job's table on Nessie, and its driver ended before it had logged the batch. After further epochs it restarted, and the table had 200 rows for 100.

**Cause.** A client's marker was copied only while the table had a snapshot of that client. Nessie shows only the head, so the second epoch dropped the marker.

**Fix.** If a table shows one snapshot, that snapshot's markers are copied.

**Test.** `ClientMarkersTest.markerIsCopiedIfTheCatalogShowsNoHistory` failed before the fix.

**Limit.** One summary holds one marker of each kind, so two Spark queries on Nessie still hide each other's, as they do without epochsink.

**Cost.** On Nessie, a marker stays in the summaries until another client commits.
