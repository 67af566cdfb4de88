# A deeply nested schema made the table unreadable, or blocked its job

**Found by** a model tester of 0.3.0.

**Symptom.** With 70 levels of Protobuf messages, PyIceberg could not load the table. With 400, every round ended in a `StackOverflowError`.

**Cause.** `NewColumns` limited the number of fields, but not their depth, and `ProtobufSchema` converted messages recursively.

**Fix.** A field that needs more than 40 levels gets no column, so only a record with a value in it is a bad record. Messages are converted
from a queue, and a schema that overflows a parser's stack is invalid.

**Test.** `SilentValueTest.deeplyNestedFieldGetsNoColumn` failed before the fix, for 70 and 3,000 levels.
