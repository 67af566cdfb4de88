# Open bugs that testers of the second fixes found

Two model testers had about ten minutes each on the fixes of the regressions. No fix of these was attempted. Each has an expected failure in `testing/known-issues`.

| Test | Cause | In 0.3.0 | Why the fix that caused it stays |
|---|---|---|---|
| `test_json_alternatives.py`, first | `JsonTypes.mergeTypes` reduces string-or-integer to a string, which is no number, so another alternative's unit applies without a check. | No | Without that fix, every unit inside a `oneOf` is lost, also beside a null. |
| The same, second | `JsonSchema.convertObject` drops patterns without a unit, and `mergeParts` combines the others without a check for ambiguity. | No | The same, for patterns |
| `test_overtaken_update.py` | `JobSubmitter.overtakenUpdates` caches a validation by the request's content, so a later command reuses it. | No | Without it, other commands can starve an update. |
