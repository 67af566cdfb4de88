# One wrong event time counts after an update of `event_time_column`

**Found by** a model tester. A job saved 300 records, and `job update` changed its `event_time_column`. The next record was 10 hours ahead, and alone in its epoch.
The table's source time moved to it, and stayed there while 299 ordered records followed. Release 0.3.0 does the same.

**Cause.** The generation of the source time changes a round after the spec. `Membership.sourceChangeEpoch` records only a change of the source, so that round counts as an operator's reset,
after which one record suffices.

**Fix.** It records a change of the column too.

**Test.** `test_outlier_after_column_change.py` failed 4 times of 4 before the fix.
