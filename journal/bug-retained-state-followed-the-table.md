# A retained state depended on the table's present settings

**Symptom.** After `DROP COLUMN amount` and `ADD COLUMN amount`, a retained invoice had null in every `amount`, without an error. With the commit log off, or a grace period
below four intervals, it was unreadable. `consumer delete` then failed too, while orphan removal kept the files, so an erasure could not end.

**Cause.** A retained state is stored as a consumer, and was served like one: with the table's current schema, and only after the log had been read.

**Fix.** Its response has the schema of its snapshot, as a tag has. Iceberg's client binds the default spec and sort order to that schema, so the response
is unsorted, has an unpartitioned default spec, and omits specs on later columns. The state, and `consumer list`, `update` and `delete`, read no segment.

**Limit.** If another client removes the unused schema from the table, the state has the current one. Storing the schema in the record would prevent that.

**Tests.** `test_retained_state_outlives_schema_changes_and_the_log`, `ServedChainTest.retainedStateHasTheSchemaOfItsTime`.
