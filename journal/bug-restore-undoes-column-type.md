# A restore undid a column's type

**Found by** a model that read the [job requirements](job-requirements.md), and reproduced on real processes.

**Symptom.** After the backup, `rate float` was dropped and added again as `double`. After the restore the job passed its check, and saved 1.123456789012 as 1.1234568357467651. A widening did the same.

**Cause.** A requirement had names and ids, and the restored column has the name. The design assumed that a wrong type makes dead letters, but a `float` takes the nearest value, and a `string` any text.

**Fix.** A requirement also has the types. The job stops if a column has a lower id than the last one of its name and cannot hold that type by promotion, or has that id and a narrower type.
Comparing every stored type was rejected: an operator who adds only the last of two columns with one name could never continue.

**Tests.** Both cases of `ResubmissionTest.typeThatAColumnGotSinceTheBackupIsRequired` failed before the fix.

**Cost.** A requirement is about twice as large.

**Open.** Only jobs with `on_unknown_field: ignore` store columns. For the others it would take an upload for each job, schema and process, and a listing at each submission. [A later change](bug-requirements-follow-the-name.md) shares them among all jobs.
