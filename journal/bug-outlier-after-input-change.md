# One wrong event time counts after an update of the input

**Found by** a model tester. A backfill saved 300 ordered records, and `job update` changed its `pattern`. The slice's next record was 10 hours ahead, and alone in its epoch.
The table's source time moved to it, and stayed there while 299 ordered records followed. Release 0.3.0 does the same.

**Cause.** A change of the input starts a generation of the source time, as `job reset-source-time` does. `SourceTimes.createReset` then gives each slice the state of a new one,
whose lone first record counts. After a restart or a move, `SliceEventTime.createResumed` requires three records. Another active slice still limits the time.

**Fix.** After a change of the source or [of the event time column](bug-outlier-after-column-change.md), the slices count as resumed. The first attempt did that for an operator's reset too, but the runbook
promises a time after one more event there. The second compared only consecutive rounds, and failed because the generation changes a round after the spec.

**Test.** `test_outlier_after_input_change.py` failed twice of two before the fix.

**Cost.** After such an update, a slice needs three records, or must become idle, before the job has a source time.
