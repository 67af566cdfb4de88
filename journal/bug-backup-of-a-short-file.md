# A backup of a file that was repaired in its first four lines was saved again

**Found by** a model tester of [the check for copies](bug-rotation-repair-doubles-lines.md). Two lines were saved, `a.jsonl` was copied to `a - Copy.jsonl`, and its third line was repaired. Both lines were saved twice.

**Cause.** Files with under four common lines count as distinct, since they may share a header.

**Fix.** A new file is also held as a copy if it has the first line of a file of the job, and that file's name with a mark such as ` - Copy`, `.bak` or ` (2)`.

**Test.** `BackupCopyTest` failed before the fix for each marked name.

**No fix exists for other names.** A job has saved the lines H1 and H2 of one file, and then finds H1, H2, X in it and H1, H2, Y in a new file. Those are the same bytes and saved offsets whether
X is the repair of Y, or two producers write the header H1, H2. Holding the second file would hold every file of a directory with headers, which earlier releases read.
