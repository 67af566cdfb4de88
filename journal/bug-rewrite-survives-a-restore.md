# A rewrite with an undone schema was committed after a restore

**Found by** a model, from reading the [fix for adopted tasks](bug-adopted-rewrite-has-a-lost-schema.md), and then shown on real processes.

**How it showed.** A job is paused, the catalog refuses its commits, and storage holds a compaction's reads. Another client changes the schema before that compaction starts, and the catalog is restored to just before the change.

| Undone change | Result before the fix |
|---|---|
| The drop of `amount` | All 100 rows had a null `amount`. |
| A new string column, whose field id then went to a new `long` column | PyIceberg failed with "Cannot promote an string to long". |

Both pass with the fix. The first attempts showed nothing: the committer follows a schema change with a commit, even for a paused job, and the restore then lowers the last sequence number. So the bug needs failing or slow commits.

**Cause.** A rewrite's outputs have the schema of its plan. `TableMaintenance` restarted its planners only if the table's UUID changed or its last sequence number fell, and a schema change adds no snapshot.

**Fix.** It also restarts them if a view's schema cannot have evolved from the previous view's: the last field id is lower, or an earlier field id has returned, become narrower or required, or moved (`SchemaEvolution.isReachable`).
Every request asserts the schema id of its base, so one that was built before the restore fails.

| Option | Verdict |
|---|---|
| Discard a rewrite whose schema is not the current one, as the adoption does | Not built. Writers that add a column more often than a task takes would stop compaction. |
| Keep it if the table still lists its schema | Wrong. After an undone drop, the task has schema 0 and the table schema 1, exactly as after a new column. Only the last field id tells them apart. |
| Detect every restore by the metadata log | Not built. Nessie has none, and it ends after 100 commits. |

**Tests.** Two cases of `RestoredSchemaTest` failed before the fix. `SchemaEvolutionTest` covers the comparison.

**Cost.** One comparison of schemas for each new view, not measured. Making a column required restarts the planners, as a failover does.

**Limit**, by reading. A rewrite keeps a sort order that a restore has undone. Its rows are right, but its files name that order's id.
