# The source time passes an unlisted file beside a backlog

**Found by** a model tester. A job had live local times 5 hours west of UTC. While commits failed for 31 s, a second and then a third file appeared, and the second got a backlog.
The first epoch of the next round had a source time after 152 records of the third file, and none of them. The following epoch saved them. Release 0.3.0 does the same.

**Cause.** That round has the listing from the start of the outage. `EpochTimes.computeListedSourceTime` measures its age from the covered time. A writer that is behind reports none,
which is read as 0, so nothing is subtracted.

**Fix.** Without a covered time, the age is measured from the epoch's close.

**Tests.** `test_slice_added_beside_backlog.py` failed 3 times of 3 before the fix. `EpochTimesTest` has the case too.
