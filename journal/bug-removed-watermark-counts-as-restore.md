# A removed watermark counted as a restore of the catalog

Found by a model tester of [an earlier fix](bug-restore-skips-saved-records.md). No release had it.

**How it showed.** A Kafka job was deleted, its watermark was removed, and its snapshots expired. Submitted again at its last offset, it stopped
with `lacks epochs that this job has read`. The `start_from` of that message saved 100 rows twice.

**Cause.** Only a retained snapshot proved that the table has the epochs of a ledger without a watermark. Ledgers outlive snapshots.

**First fix**, [since replaced](bug-row-count-hides-restore.md). The removal of a watermark adds its rows to the lineage's count of external rows, and a restore does not. If that count equals the rows of
one such ledger, or of all together, the table has them. The last 8 epochs of a ledger may be uncommitted. The message now names both possible causes.

| Option | Result |
|---|---|
| Accept any count that is at least the ledger's | Not chosen: other clients' rows would hide a restore, and records would be skipped. |
| List every job's UUID in a table property | Not chosen: it grows, and lacks the watermarks that were removed before the upgrade. |

**Test.** `LostOffsetReaderTest.removalOfAWatermarkLosesNothingAfterExpiry` failed before the fix.

**Cost.** If the table has external rows, the check lists and reads up to 9 more epochs of each ledger without a watermark. If other clients have
also changed the row count, the job still stops, and the operator decides.
