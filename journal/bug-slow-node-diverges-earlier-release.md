# A slow node made the state of a 0.5.0 node diverge

**Found by** a review of the speed work against release 0.5.0, and shown by a model tester. It was never released. While one coordinator ran 0.5.0, an upgraded one
was short of CPU for 6 s. A job then moved to the old node, and saved nothing.

**Cause.** The speed work was written while 0.5.0 was unreleased, so `SetNodeSpeed` and `NodeState.is_slow` declared state version 5. A node of 0.5.0 announces that version, but
rejects the record. The new nodes moved jobs and granted terms, and the old one did not.

**Fix.** Both have version 6, and the leader appends the record only in that version. Every other changed effect in `coordinator.state` depends on `is_slow`. The state is raised to the highest version that all members support.

**Cost.** A slow node keeps its jobs until every coordinator runs 0.6.0.

**Tests.** `LivenessPolicyTest.slowNodeKeepsItsJobsBesideRelease050`. `FormatVersionsTest` compares the fields of version 5 with those of 0.5.0's `.proto` files, so it fails for any new field with that version.

**The other differences from 0.5.0.**

| Difference | Why it needs no version |
|---|---|
| The writer's log stays in memory until it is old or large | Segments and `fields.bin` have the same bytes: `LogFormatTest` compares a segment with its fixture, and `test_typed_rows.py` alternates the releases on one log. |
| `RewriteTask.merges_large_files` is gone | It only asked for an additional merge. Either release's compactor is correct without it. `rolling-upgrade` keeps a compactor of 0.5.0. |
| `paused_fraction`, `is_throttled`, `NodeStatus.is_slow` | They are not stored, and their default means a healthy process. |
| The fetch client refused `interceptor.classes` | That was [a bug](bug-kafka-interceptors-refused.md). |
