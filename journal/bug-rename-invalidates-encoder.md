# A rename invalidated a kept `RowEncoder`

**Found by** a model tester of release 0.5.0.

**Symptom.** After `Amount` was renamed and a column `amount` was added, every append threw "the row was encoded for another table".

**Cause.** A layout lists a former name in lower case unless another field has it, and as a replaced name if another field took it. The first rule ignored letter case and the second did not,
so the name was in neither list, and the encoder's field id had no name in common with the layout.

**Fix.** `FormerFields` lists as replaced every name of a field that the layout would otherwise lack.
Comparing all names in lower case was rejected: of two current columns `t` and `T`, one would count as replaced.

**Test.** `ColumnHistoryTest.formerNameIsKeptWhenAnotherColumnTakesItInAnotherLetterCase` failed before the fix.

**Cost.** The layout of such a table changes once at the upgrade.
