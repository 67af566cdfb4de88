# Two jobs saved one file twice

**Found by** model testers of release 0.3.0, on real processes. Each case gave 200 rows for 100 lines, with the second job running.

| Trigger | Cause | Fix |
|---|---|---|
| Overlapping patterns on one directory, and a file that starts with one line | An identity under 4 KiB was taken for a common header | The same path is the same file. |
| One job reads `NAME`, and the other `NAME.gz` of that directory | Slices were compared by name | The suffix is ignored in paths. |
| A symbolic link to a file that the other job found at one line | Its identity is that of a header | The writer sends the link's target, which is compared as a path. |
| A link under another name, or a new job after a rotation by rename | Only slices of equal name were compared | An identity of 4 KiB, or of at least four lines, is compared under any name. |
| Over 1,024 new files | The others were sent without their first bytes | A message holds 4 MiB of prefixes, and the other files wait for the next round. |
| Both jobs have a file of the same name and header | That counted as shared input of an earlier release, which turns the comparison off | An identity under 4 KiB no longer counts. |
| The other job found the file when it ended inside a line (found by a model tester of the fixes above) | Only prefixes that end a line were hashed | Multiples of 512 bytes are hashed too, and other lengths up to 64 MiB per message. |

`NewFiles` has the new comparisons. The job's owner makes all of them. The state machine, which decides between two jobs that add a file at the same
time, has no prefixes or targets, and compares paths and identities of 4 KiB. It does so only from state version 4, so that nodes of two releases agree.

## Tests

`RepeatedFileTest` and `FileListingTest` failed before the fix, in the cases that expect a stop, a prefix or a target.

## Cost

A directory of 20,000 files of over 4 KiB takes about 20 rounds to add, instead of one. A tester's backlog of 10,000 files took 23 s, against 7 s on 0.3.0
(one run, on a loaded machine). Two jobs whose files have the same first four lines, or 4 KiB [with a whole line](bug-common-prefix-stops-two-jobs.md), stop, and
need `repeats_input_of`. `coordinator.state` now depends on `sources.options`.

## Short files, incomplete copies and gzip forms

Model testers of these fixes still got both jobs to save a file that the first had found with under four lines, a copy that was shorter than the first job's identity, and a gzip form in
another directory. An identity is fixed when the file is found, and is a hash of stored bytes.

From state version 4, the state also has a hash of each file's first four lines after decompression (`JobState.first_lines_hashes`). The writer that lists the directory reports it in each round, and
when a short file has grown. Recording it does not end the round, as a change of the identity would. A new file is compared with the other jobs' hashes, and so is a short file once it has four lines.
A file that an earlier release found gets its hash without a comparison, so that an upgrade stops no job.

`RepeatedFileTest.newFileIsComparedByTheHashOfItsFirstLines`, `shortFileIsComparedOnceItHasFourLines` and `FirstLinesReportTest` cover it. The three cases failed on real processes before, and pass now.
It costs about 14 bytes of state for each file, and one message with all names in each round.

## Still open

- While either file has under four lines, it cannot be told from another file with the same header. Lines that are saved before the comparison stay doubled.
- A [deleted job's files](bug-files-of-a-deleted-job.md) are compared by these hashes only if 0.4.0 saved them.

A file that the other job found inside a line, at no multiple of 512 bytes, is missed once the 64 MiB are used, which takes 16,384 pairs of a new file and such a length, or more.

`audit` still compares the slices of two jobs only by name.
