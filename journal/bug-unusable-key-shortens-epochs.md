# A key that could get no column shortened every epoch

**Found by** a tester (a model). Under `add_column`, every fifth record had the key `geo.latitude`, which makes a bad record. On a table of 900 columns an epoch saved 129 such records,
and status said that they needed a schema change.

**Cause.** Each such record was bound to the schema again, which counts against the [planning budget](bug-generated-keys-stall-other-jobs.md).

**Fix.** The failure of a JSON key names that key. If its name alone rules out a column, because engines cannot read it or a partition field or former column has it, the planner fails the record without binding it.
The tester's 100,000 records then took 10 s and three epochs.

A cache of the failures without a remedy was rejected. Their text truncates long names, and other obstacles depend on the rest of the record, so a valid record could have become a dead letter.

**Open.** The limit of 1,000 fields, and by the code a dropped Avro or Protobuf field, still use the budget. The README lists them.

**Test.** `AddedColumnsTest.keyWhoseNameGetsNoColumnDoesNotShortenTheEpoch`.
