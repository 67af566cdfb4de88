# A misspelling below a null saved nulls

**Found by** the model that added the [check of a job's first records](bug-misspelled-mapping-saves-nulls.md), as its limit.

**Symptom.** With `value.before.cnets` on an empty source, a first record with `"before": null` passed the check. The later `"before": {"cents": 500}` was saved as null.

**Cause.** One bit stood both for "the path exists" and for "a null hides the path".

**Fix.** A writer reports each path as found, hidden or refuted. A hidden path is stored as such, and stops the job at the first epoch in which an object lacks the next name, unless a record has the path.
A null that is deeper than that object still hides it, so `{"a": {"b": null}}` does not refute `a.b.c`. This fix [stopped correct jobs](bug-hidden-mapping-stops-a-correct-job.md) at first.

| Option, compared by reading | Why not |
|---|---|
| Repeat the first check until the path is found | An epoch whose records omit the parent would stop a correct job |
| Use "has given a value" as the stored proof | A field that is always null, and sometimes omitted, would stop it |

**Tests.** `test_mapping_that_is_misspelled_below_a_null_stops_its_job` failed before the fix. `FoundMappingTest` and `UnconfirmedMappingTest` cover both sides.

**Cost.** The one stop of an unconfirmed mapping can now come long after the submission, if the first objects at its parent lack a correct field that is not marked optional. The state has one more map, of version 6.

**Open.** A job from 0.5.0 has no list of unconfirmed mappings. Treating all as unconfirmed would stop correct jobs with a rare field at the upgrade.

That was then built, for each mapping that is not optional and has never given a value, and run on real processes. Under 0.5.0 a job with `payload: value.coupon` was submitted on an empty source, and saved 10 records without that key.
After the upgrade it failed at its next record. Without the change it saved 10 more, and then a coupon. Up to that record its definition, input and state are also those of a job whose path is misspelled,
and whose records have the value under another key that they may equally have for another purpose. So no rule on the records stops only the second job, and the change was dropped.
