# A retried PyIceberg commit on Nessie counted as a rollback

**Found by** a model's review of PyIceberg 0.12, and shown by a model tester with an emulated retry.

**How it showed.** The job stopped with "was rolled back", although the table had every row.

**Cause.** The parent of a snapshot that Nessie hides comes from its manifest list with the highest attempt number. PyIceberg numbers every attempt 0, so the list of a failed attempt could win.

**Fix.** Among lists with that number, the highest sequence number decides, since a retry reads the table again. If that is ambiguous, or a list is damaged, the search continues with witnesses and earlier metadata.

**Test.** `IncompleteAncestryTest.listOfAFailedAttemptInACatalogWithoutHistoryIsNoRollback`.
