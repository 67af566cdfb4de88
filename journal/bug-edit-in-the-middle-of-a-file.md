# An edit in the middle of a source file went unnoticed

**Found by** a model tester of release 0.3.0. One saved line of a file of 1 MB was replaced by two of the same total length. The job continued, and never saved them.

**Cause.** The saved fingerprint covered only the last 256 to 512 KiB, and the identity the first 4 KiB.

**Fix.** The fingerprint also has a 29-bit sum of the hashes of all blocks of 256 KiB (`FileFingerprintLayout`). A new owner extends a sum without reading the file, which
a CRC cut to 29 bits would not allow. `ContentVerifier` compares the whole file with it: before the next line if the inode has changed or the file has stopped the job, and otherwise in the background.

| Rejected | Reason |
|---|---|
| A full comparison before each new owner's first line | Every restart would wait for all saved bytes of the job. |
| Writing the sum at once | A writer of 0.3.0 takes it for a replaced file. It is written from state version 4, when every coordinator removes it for such a writer. |

**Test.** `EditedFileTest`. Its three tests of an edit failed before the fix.

**Cost.** Reads of at most 32 MiB/s per job and process, and on average 1 MiB/s per growing file; not timed. A background pass starts only once the slice has caught up, so later lines can be saved before the stop.
An offset of an earlier release has no sum, and takes the file's present content as the reference. A writer that is downgraded with unsaved lines of a large file stops the job, which then needs `job resume`.
