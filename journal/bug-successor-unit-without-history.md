# A successor without a subject mixed time units

**Found by** the model that fixed [values in other columns](bug-values-in-other-columns.md), as a limit.

**Symptom.** An Avro job that could not read its subject started on an integer column with earlier rows of no stored unit, and saved microseconds in it unchecked.

**Cause.** The check looked for a version with another unit, so no versions counted as no conflict.

**Fix.** Such a field is an `ambiguous_field` until a mapping confirms the unit. If the subject is denied, its partition [waits](bug-denied-subject-makes-dead-letters.md).

**Test.** `ColumnOwnerTest.unitOfEarlierRowsIsUnknownWithoutAHistory` failed before the fix.

**Cost.** One mapping for each such column, when a new job starts on a table with rows. A running job has stored its units.

## Still open

Both have expected failures, and were examined only by reading. JSON Schemas were [fixed later](bug-json-successor-mixes-units.md).

| Case | What stands in the way |
|---|---|
| A successor with a JSON Schema or a schema file | The mark of earlier rows comes from a job that has no identities on a table with rows. A JSON job can save rows without any, so its own rows would set the mark, and change its layout. A schema file has no versions, so every such column would need a mapping. |
| A column name that exists only between two commits, without a metadata log | After `ADD depot; RENAME depot TO hub` and the removal of that schema, no remaining file has `depot`. A table whose column first had any other name is the same. |
