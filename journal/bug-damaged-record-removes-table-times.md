# One damaged job record removed the table's times

**Found by** a model tester. The record of a running job lost its last byte. After a restart, no snapshot had a source time or a saved-through time, so the billing script returned nothing.

**Cause.** A new committer read every record to find the jobs that a restore has removed, and one failure voided the read. But a job that has a watermark and is not retired counts
in the times whatever its records say.

**Fix.** The committer skips the records of those jobs, by the name in their key. It reads again when a version of the table no longer counts one of them. To derive a damaged record again
was considered, but its generation and saved position cannot be known. The skip also spares a failover one GET for each running job, and a server error on such a record no longer stops the table.

**Tests.** `JobRecordTest.damagedRecordOfAJobWithAWatermarkKeepsTheTimes` and `skippedRecordsAreNeededOnceTheirJobIsRetired`. The tests of denied and slow reads now add a retired job.

**What remains.** The times are still absent while a record of a retired job, or of one without a watermark, is unreadable: only that record says whether a restore has removed the job's rows.
A retirement costs one more read of the records.
