# Values that silently became null, 0 or true

**Found by** model testers of 0.3.0, who read the decoders and showed each case on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| Under `ignore`, a Protobuf field of another wire type was 0. | `MessageIndex` skipped it as unknown, and the default was written. | A bad record if the field has a column |
| A misspelled mapping of a key or a nested column gave nulls. | Only top-level columns from the value were checked. | Commands and writers check both, through lists and maps. |
| A mapped JSON key in another letter case was null. | Only columns matched in any case. | `Target.adaptRoutes` matches mappings likewise, unless the object has the exact key. |
| A delete event was a row of nulls if it omitted `after`, or if the mapping said `#2` or `=after`. | The check needed a null under the literal name. | It uses the resolved field, and treats `before` or `op` without `after` as a delete. |
| A `bool` that became a message was true. | Any boolean column counted as a presence flag. | It does not if the field is or was a boolean. |
| Kafka Connect's Base64 decimal `"1234"` was 1234. | The schema's title was ignored. | A string that can be Base64 is a bad record in a numeric column, because both readings are valid. |

**Test.** The cases of `SilentValueTest` for these rows failed before the fix. The testers' cases pass.

**Cost.** A job that maps a field of the key also reads the key's subject.
