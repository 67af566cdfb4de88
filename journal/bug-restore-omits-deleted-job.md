# The procedure for a restored catalog omitted deleted jobs

Found by a model tester of [an earlier fix](bug-restore-skips-saved-records.md).

**How it showed.** A job saved 50 rows after a backup, and was deleted with `--retire`. After a restore and the runbook's steps, those rows were missing,
and the audit passed.

**Cause.** The procedure submitted only the failed jobs again, and then repeated the retirement.

**Fix.** It now submits every job that has run since the backup, before the deletions are repeated.

**Failed attempt.** `audit` failed if a ledger had records more than 160 epochs after its watermark, which is more than a job can have uncommitted.
A model tester showed that an intact registered copy, which shares its owner's ledger, then fails too. The check was removed; it must first tell a copy from its owner.

**Open.** Nothing reports a job that the operator forgets. Its later ledger entries are in storage, but a job that is deleted with uncommitted epochs
leaves the same, so they cannot fail an audit. `test_audit_finds_rows_of_deleted_job_that_restore_removed` is an expected failure.

**Cost.** One listing for each job in an audit.
