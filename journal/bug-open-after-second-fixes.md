# Open bugs that testers of the second fixes found

Two model testers had about ten minutes each on the fixes of the regressions. No fix of these was attempted. Each has an expected failure in `testing/known-issues`.

| Test | Cause | In 0.3.0 | Why the fix that caused it stays |
|---|---|---|---|
| `test_overtaken_update.py` | `JobSubmitter.overtakenUpdates` caches a validation by the request's content, so a later command reuses it. | No | Without it, other commands can starve an update. |
