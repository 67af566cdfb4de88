# Rows under a large equality delete, or one with a dropped key column, were never purged

**Found by** a model reviewer, among the limits that the manual admitted. The rows were hidden from scans, but stayed in the data files after an erasure.

| Delete file | Cause | Fix | Test |
|---|---|---|---|
| Over 500,000 keys | The limit protected the heap, and outlived the [batches of 100 MB](bug-compaction-of-unusual-inputs.md) that replaced it. | The limit is deleted. | `EqualityDeleteTest.rewriteOmitsTheRowsOfAFileWithOverHalfAMillionKeys`, which was an expected failure |
| A dropped key column | A task had only the current schema. | It also has the last schema of each dropped field, in `former_schemas_json`. | `CompactionDeletesTest.rowsArePurgedAfterTheirKeyColumnIsDropped` |

An output lacks the dropped column, so each of its rows has a null there, and it can keep a sequence number below the delete's. A key with a null would then delete
rows that it did not name. Such a file stays unsupported unless its statistics show no null (`nullInADroppedKeyColumnDeletesNoOtherRow`). A schema is used only if it has the latest type
of each key column, since a later file can have a wider one.

**Cost.** Keys beyond 100 MB are read again for each data file, and each 100 MB is another scan of its key columns.

**Still open.** ORC needs `iceberg-orc` and the dependencies of Hadoop's `Configuration` in the distribution. That was not attempted.

**A bug in this fix,** found by a tester (a model): if the dropped key column was required, readers refused an output that lacked it, and the table became unreadable. No dropped key is supported once any dropped field was ever required. Test: `fileUnderADroppedRequiredKeyIsNotRewritten`.
