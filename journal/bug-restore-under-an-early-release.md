# A restore under release 0.3.0 counted as the removal of a watermark

**Found by** a model's reading of the assumptions. If the catalog was restored under 0.3.0 to before a job, and the job was submitted only after the upgrade, `start_from: latest` skipped its saved records.

**Cause.** That release registered no job, so its ledger without a watermark is the same after a restore and after an operator's removal. The migration chose the removal.

**Fix, in part.** The migration records such a ledger without a table UUID, so it counts like one of a dropped table, which is as ambiguous. A job of that name stops if it starts from `latest` or a
group, and the message has the offsets. Any explicit start continues.

**Open.** The table's times and `audit` still ignore the job until it is submitted. To hold them would stop the billing of every table from which a watermark was once removed, and the table's
row count [does not tell the two apart](bug-row-count-hides-restore.md). A table that 0.5.0 has migrated is not searched again.

**Tests.** `LostOffsetReaderTest.restoreUnderAnEarlierReleaseLosesTheOffsetsOfAMovingStart` failed before the fix. `restoreUnderAnEarlierReleaseHoldsTheTableTimes` is the expected failure. Neither ran on real processes.

**Cost.** After a removal under 0.3.0, that name needs an explicit `start_from` until orphan removal has deleted the old ledger.
