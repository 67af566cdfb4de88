# A job with a JSON Schema mixed time units with earlier rows

**Found by** the model that fixed [the same for Avro](bug-successor-unit-without-history.md), as a limit.

**Symptom.** The versions of a subject declared milliseconds and then microseconds. A job that started on an integer column with rows of no stored unit saved microseconds in it unchecked.

**Cause.** `JsonUnits` compared only with stored units, and the committer marked earlier rows only for Avro and Protobuf jobs.

**Fix.** Every job with a registry gets the mark. If a column has no stored unit, and a version of the subject declares another unit for it, the record is an `ambiguous_field` until a mapping confirms the column.
An unknown or denied subject makes no bad record, because JSON needs none in ordinary use.

| Option for the mark, compared by reading | Why not |
|---|---|
| The table's last column id, as for Avro | A JSON job may never store identities, so each added column would change its layout. |
| Only in the layout of a new job | A replay derives the layout from the table, and would save the dead letters unconfirmed. |
| Also on an empty table | A job that reads such a subject from its start would save no record. |

**Tests.** `ColumnOwnerTest.unitOfEarlierRowsIsUnknownIfTheJsonSchemasHaveTwo` was an expected failure. `SharedUnitsTest` covers the mark. On real processes, such a record became a dead letter, a replay left it, and one after the mapping saved it.

**Cost.** A JSON job with a registry and without stored identities has one more round when its table gets its first row, or at the upgrade.

**Open.** A schema file, or a subject with one unit, shows no conflict. Nothing in a table declares the unit of another engine's integers, so a check would need a mapping for every such column, also where the units agree.
