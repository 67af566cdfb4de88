# Other clients' rows hid a restore of the catalog

Found by a model tester of [an earlier fix](bug-removed-watermark-counts-as-restore.md).

**How it showed.** The catalog was restored to before a Kafka job's first epoch, and other clients had added exactly as many rows as the job had saved.
Submitted again with `start_from: latest`, it skipped its saved records. With other counts, a removed watermark stopped a job as if after a restore.

**Cause.** Equal row counts, or an earlier snapshot with the job's name, counted as proof that the table has a ledger's epochs.

**Fix.** Every commit keeps a hash of each job's UUID in `epochsink.registered-jobs`. The removal of a watermark leaves it, and a restore removes both. The comparisons of counts and names are gone.

**Test.** In `LostOffsetReaderTest`, `rowsOfOtherClientsDoNotHideARestore`, `removalOfAWatermarkDoesNotHideALaterRestore` and `removalOfAWatermarkLosesNothingBesideRowsOfOtherClients` failed before the fix.

**Cost.** 9 bytes of table metadata for each job, up to 18 KB. A watermark that was removed under 0.3.0 has no hash, so its job stops, and the operator decides.
