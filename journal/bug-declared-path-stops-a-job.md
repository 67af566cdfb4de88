# A correct mapping stopped its job or its replay

**Found by** a model tester that compared [the check of mappings](bug-hidden-mapping-stops-a-correct-job.md) with release 0.5.0, which saved these records. No row was lost.

| Symptom | Cause | Fix |
|---|---|---|
| A JSON Schema declares the path as a property with dots, in one alternative of `anyOf`, or below a recursive `$ref`, and the first record omits it | The search followed only the types that define columns, where those three are text. | `SourceSchemas.declaresField` follows all three. A recursive schema without a time unit is converted a second time, because its references in the first type would change new columns. |
| The first record has `[]` on the path, as PHP writes an empty object | The decoder noted nothing, and no evidence refutes a path. | A list without a scalar counts as a null. |
| The first record has the mapped header with a null value | Its payload is that of an absent header. | The encoder confirms the mapping. A new marker would have changed the log's format. After a restart, a logged record lacks that confirmation until `job resume` reads it again. |
| A replay for a deleted job refuses a path that its schema file declares | Every path of a job file counted as unconfirmed. | Those of the schema file are omitted. |
| A replay refuses records that the running job saves after a null | `JobDetails` lacked the stored nulls. | It has `hidden_mappings`. |

**Tests.** Six cases of `FoundMappingTest` and two of `RequiredMappingsTest` failed before the fix.
