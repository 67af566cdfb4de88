# Open: rollbacks to snapshots of release 0.2.0

**Found by** a model tester, after upgrades from 0.1.0 and 0.2.0. Both rollbacks follow the upgrade.

| Rollback | How it showed | Cause, from the code |
|---|---|---|
| Of the main table, past a replay by 0.2.0 | The next replay says that the rows "were saved earlier" and exits with 0. The table lacks them, and `audit` says `OK`. docs/records.md says that "rows that a rollback removed are replayed again". | That release's list of offsets names no snapshot, so `ReplayLedger.readHistory` never counts it as rolled back. |
| Of the dead-letter table, to a snapshot of 0.1.0 or 0.2.0 | No dead letter is published until the rollback is undone, as `table status` says. docs/table-format.md says that "publication continues". | Those snapshots do not record their published epochs, so `DeadLetterPlanner.findUnknownRollback` deliberately stops. |

**Control.** Both tests pass with 0.3.0 as the earlier release.

**Tests.** `testing/known-issues/test_rollback_to_earlier_release.py`.
