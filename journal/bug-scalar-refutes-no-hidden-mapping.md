# After one null, only an object refuted a wrong mapping

**Found by** a model tester that read [the check of hidden paths](bug-hidden-mapping-stops-a-correct-job.md).

**Symptom.** With `value.price.cents` and a first record `{"price": null}`, later records with `{"price": 1}` or `{"price": [{"cents": 1}]}` were saved with a null column. So were
records with the key `"price.cents"` under the mapping `value.price.cnets`. Without the first record, the job stops.

**Cause.** `JsonDecoder` noted only the objects that it entered.

**Fix.** It also notes a scalar, a list that has one, and the objects that a key with dots flattens. A list without a scalar loses no value, and some producers write an empty object as `[]`, so it refutes nothing.

**Test.** Five rows of `FoundMappingTest.jsonRecordsShowWhetherThePathExists` failed before the fix.

**Cost.** Not measured. A key that fills one primitive column takes the same path as before, unless it flattens an object on a mapped path.
