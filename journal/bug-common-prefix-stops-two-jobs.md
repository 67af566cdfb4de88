# Distinct files with a long common prefix stopped two jobs

**Found by** a model tester, on real processes. Two jobs of one table read different directories. Each line had the form `{"schema": ..., "payload": ...}`, which
Kafka Connect's JSON converter writes by default, with a schema of 80 fields. No two files had a line or a name in common. Release 0.3.0 ran both jobs. After the upgrade, each stopped at its
next file with `Job b already writes b-0.jsonl to table db.events`. On a new cluster the second job stopped. With a schema of 10 fields both ran.

**Cause.** [An earlier fix](bug-two-jobs-save-one-file.md) took two files with the same first 4 KiB for one file, under any name, even if those bytes end inside the first line.

**Fix.** Those bytes count only if they have a whole line. The state machine and the committer, which lack the bytes, leave the decision to the hashes of the first four lines if the new files have them.
Requiring four lines in the 4 KiB was rejected: it would miss a copy with lines of over 1 KiB of a file that 0.3.0 saved, which has no hash.

**Tests.** `RepeatedFileTest.fullPrefixIdentifiesAFileOnlyIfItHasAWholeLine` failed before the fix. `test_common_file_prefix.py`, the tester's case, passes.

**Cost.** A renamed copy whose first line exceeds 4 KiB is recognized only by its first four lines, so not if it has fewer, or if 0.3.0 saved it and its job or file is gone.
Two files with the same name and the same first 4 KiB still stop the second job, as in 0.3.0.
