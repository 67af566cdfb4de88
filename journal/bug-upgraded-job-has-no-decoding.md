# An upgraded job's first change of its decoding was not recorded

**Found by** a model tester of [the check of decodings](bug-restore-changes-decoded-values.md), on real processes.

**Symptom.** After a rolling upgrade of three nodes, an update of `timestamp_unit` and a restore of the catalog, 66 saved rows of 4 jobs got times in 1970. `audit` passed.

**Cause.** Only the check stored a decoding, and it skips a job that is current. A job becomes current with its next epoch, so none had an object, and the update was stored as its first.

**Fix.** `DecodingBaseline` stores the decoding with which a committer finds a job of an earlier release, unless the job has one. That includes paused and failed jobs. No epoch waits for it, but the check of an update does.
The object has sequence 0, so a deposed committer's late upload supersedes nothing.

| Option, compared by reading | Why not |
|---|---|
| Compare with the spec from before the update, in memory | It misses a failover at the update, and a change by deletion and submission. |
| Check every job in each new committer | A failover would wait for object storage and a fence. |
| Upload for every job in each new committer | A job with a [`spec_term`](bug-restored-state-lacks-an-update.md) was checked at its submission, so its listing is needless. |

**Tests.** `ResubmissionTest.firstUpdateAfterAnUpgrade...` failed before the fix. In the tester's case all 4 jobs now have a baseline and a change, and the submission after the restore fails.

**Cost.** Each new committer lists and reads the decodings of a job that has been neither submitted nor updated since the upgrade, in the background.

**Limit.** A change is unknown if it precedes the first committer of this release, or if a committer is replaced between the update and its delayed upload.
