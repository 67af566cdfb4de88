# A union's record gained a column that a later record had filled

**Found by** a model tester of the [fix for shared structs](bug-later-record-gains-owned-column.md).

**Symptom.** Without `add_column`, `Charge{cents}` and `Refund{fee}` shared a struct. When `Charge` gained `fee`, that column had values of both.

**Cause.** Only a secondary owner's new columns were compared with the other owners' columns.

**Fix.** `UnionOwners` compares those of every owner. The record is an `ambiguous_field` until the struct has its `as_RECORD`.

**Test.** `ColumnOwnerTest.recordDoesNotGainTheColumnOfASecondaryRecord` failed before the fix.
