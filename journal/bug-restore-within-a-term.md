# The source time ignores a deleted job after a restore within a term

**Found by** a model tester. Job b was submitted after the backup, saved 10 rows, and was deleted without `--retire`. The catalog was restored under a running coordinator, and the two other jobs were submitted again one at a time.
The table's saved-through time passed the missing rows. `audit` named b, but `job retire b` failed with "no readable watermark". After a coordinator restart, b got an empty watermark, and the time was absent.

**Cause.** `LostJobSearch` runs once in each term, and not again when a job detects the restore.

**Fix.** The search runs again when the committer's view goes back to an older version.

**Test.** `test_restore_within_a_term.py` failed before the fix.

**Cost.** The first epochs after a restore wait up to 2 s for the search.
