# A null was saved as a column's default value

**Found by** a model tester before release 0.5.0, from the code, and then reproduced in unit tests.

**Cause.** Two places encoded a null by leaving the field out. Since format version 3, a field that is left out can mean a default value.

| Place | Wrong result | Fix |
|---|---|---|
| `RowEncoder` wrote a null only for a field that had a default when the encoder was created | The manual says to keep an encoder. After `SET DEFAULT`, each null of a kept encoder, and each one still in the writer's log, was saved as the default. | Every explicit null is encoded, in 2 or 3 bytes. The decoder skips a null for a dropped column, so such a row stays valid. |
| A job keeps its schema while no record has a value for a new optional column. That rule looked only at `write-default`. | With an `initial-default` alone, new files lacked the column, so readers gave its value to rows that should be null. | `SchemaEvolution.findAddedNames` also checks `initial-default`, so the job takes the new schema at once. |

**Rejected.** Refusing the rows of an encoder that is older than a default would stop applications, and would not cover the log.

**Not covered.** In a typed row that release 0.4.0 encoded, a null is a missing field. After a downgrade to 0.4.0, a logged null for a dropped column is a bad record.

**Tests.** `DefaultValuesTest.encoderFromBeforeTheDefaultTellsAMissingFieldFromNull` and a case of `SchemaEvolutionTest.findsNoNamesAfterAnyOtherChange` failed before the fixes.
