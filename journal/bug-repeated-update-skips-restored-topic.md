# After a restore, a repeated update skipped the saved records of its topic

Found by a model tester.

**How it showed.** The catalog and the coordinator were restored to before a `job update` that added a topic with `start_from: latest`. The operator repeated the update after the job had passed
its last lost epoch number. The topic started at its end, and the table had 0 of its 50 saved records.

**Cause.** `LostOffsetReader` read only ledger entries above the watermark. The lost entries were beside the new chain by then.

**Fix.** `Ledger.readBranchEnds` lists the whole ledger. An abandoned branch ends where an epoch has more entries than the next. Of the 16 epochs up to such an end, those with several entries are read,
because a discarded attempt right after a branch hides its end. Reading every repeated epoch was not chosen: it takes three requests for each lost epoch.

**Test.** `LostOffsetReaderTest.lostSlicesAreFoundAfterTheJobHasPassedTheirEpochs` failed before the fix.

**Cost.** A job that adds a slice with a start offset above 0 waits for one LIST request per 1,000 retained entries of its ledger. Not measured.
The evidence lasts until those entries are deleted. Until then, the job also stops if another job has saved the lost records since.
