# Open: distinct files with the same name and prefix stop the second job

**Found by** a model tester, who confirmed a limit of [an earlier fix](bug-common-prefix-stops-two-jobs.md) on real processes. Two jobs of one table read different directories, each with a file `a.jsonl`.
The files had no line in common, but each line began with the same Kafka Connect schema of over 4 KiB. The second job stopped with `Job a already writes a.jsonl to table db.events`.

**Cause.** Files with the same name and the same first 4 KiB count as one file, even if those bytes end inside the first line.

**Test.** `test_two_jobs_save_distinct_files_with_the_same_name_and_schema` is the expected failure. With distinct names, both jobs save their files.
