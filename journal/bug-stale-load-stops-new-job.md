# A lagging catalog replica stops a new job after 5 s

**Found by** a model tester. A second job was submitted to a table and saved its first epochs. The committer was killed, and for 12 s every load returned the table
from just before that submission. The job stopped with "was dropped or recreated", although 20 s of stale loads are tolerated. The first job continued. Release 0.3.0 does the same.

**Cause.** For a view without the job's watermark, `Comparison.compare` returns `TableBehind` without `isEarlierVersion`, also if the table's UUID is the job's. `UnconfirmedRollback` then
waits for 5 s instead of 20 s. A new committer has no later view, so `TableLoader` does not discard the load.

**Fix.** A view counts as an earlier version if it has the UUID of the table to which the job was submitted, or if the job is not adopted yet.

**Test.** `test_stale_load_of_new_job.py` failed before the fix.

**Cost.** A job whose watermark was removed stops after 20 s instead of 5 s. It commits nothing meanwhile.
