# Open bugs of values and schemas

Model testers found them. No fix of these was implemented. The tests are in `testing/known-issues/test_values.py`.

| Bug | Cause | What a fix needs |
|---|---|---|
| A misspelled mapping of JSON without a schema gives nulls. | In one record it looks like an optional key that is absent. | Evidence across records, reported in the job's status |
| `[]` before its key has a column is null. | It gives the column no element type. | Guessing `list<string>`, as 0.2.0 did, changes later values. A dead letter would refuse ordinary records for as long as the list stays empty. |
| Two jobs fill an integer column with two units. | Each job stores its own units. | Units in every job's layout, and a check by the committer |
| Without a history, a reused Protobuf number fills the old column. | Stored identities do not say that a version lacked the number. | A stored entry for a removed number |
| The records of a union that is the whole value share columns. | Without `add_column`, all of them fill the table's root. | A way to tell common fields, such as an id, from others |
