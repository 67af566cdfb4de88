# A reused Avro name filled the column of the renamed field

**Found by** a model tester, on real processes. Release 0.5.0 has it too.

The versions are 1 `{cents}`, 2 `{price, alias cents}`, 3 `{price, cents}` and 4 `{cents, note}`. From version 3, `cents` is another field.
Its value in a record of version 4 filled the column of prices, without a mapping and with `value.price` or `value.cents`.

**Cause.** The aliases of all versions form one graph without an order. Only a record with both names showed that they are two fields, so version 4 was taken for one like version 1.

**Fix.** `KnownFields.findFormerOwners` follows the subject's versions in order. A name is reused from the first version that has it beside the field that took it as an alias.
The bound record counts as the last version with the same field names. It is an `ambiguous_field` if the reused name would fill a column that the renamed field has filled, or that has its name as a column or mapping.

| Option, rejected by reasoning | Why |
|---|---|
| Any version with both names proves a reuse | A migration that writes both fields before it adds the alias would make dead letters. |
| Every record with a reused name is ambiguous | A job that starts at version 4 has the right values, and would get only dead letters. |
| The name is a new field, without a dead letter | Version 4 can also be a producer that returned to the old field, whose column would then be null. |

**Cost.** If a version from before the rename has exactly the field names of one after the reuse, its records are ambiguous too. A schema without aliases skips the search.

**Open.** A job that saves records of only versions 1 and 4 stores the same `cents` as one that starts at version 4. Telling them apart needs a new kind of stored identity, which was not attempted.
A schema file, an unreadable subject, or a record that is renamed in between gives no ordered versions. The README has the row.

**Tests.** The six cases of `ReusedAvroNameTest.reusedNameWithoutTheRenamedField*` failed before. Its other tests show that a reverted rename and a job that starts at version 4 get no dead letter.
