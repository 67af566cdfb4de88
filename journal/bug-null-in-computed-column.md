# A typed row with a null in a computed column was a dead letter

A model tester of release 0.5.0 gave an application's job a computed column. `encodeValues` takes every column, and a row with a null in that one was refused with "the key appears twice".

**Cause.** `RowDecoder` wrote the null, and then the expression wrote the column again.

**Fix.** The decoder skips a null in a computed column. A value in it still makes a dead letter.

**Test.** `ExpressionTest.filtersTypedRowsByTheirColumns`.
