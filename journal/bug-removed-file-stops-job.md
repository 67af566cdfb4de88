# The removal of a saved file stops its job

**Open.** Commit 7957e92b built the fix below, and it was reverted, because its new bugs were worse than a stop. A tester (a model) showed the first two on real processes, and CI the last:

- After a restore of the catalog, the rows of a file that had arrived and been archived since the backup were missing, and the job ran on.
- Removals froze the saved-through time for as long as the cleaner's age limit.
- By reading: a removed file that was copied back slowly under another name was saved twice, and a pool moved exactly the files that had just been deleted, which stopped the job.
- The held descriptor kept other programs from getting a lease on the file.

`RemovedFileTest` is now the expected failure. The rest describes that attempt.

**Found by** a model's trial of release 0.5.0 as a new user. Its manual stated the stop. A spool directory could never be cleaned.

**Cause.** A missing file may have had unread lines, and may return under another name. The job had no evidence on either, so it stopped.

| Option | Assessment |
|---|---|
| Continue if the last poll found the file read to its end | Rejected. A producer that writes its last line and renames the file within one poll interval of 50 ms would lose that line without an error. A minimum idle time does not help, because an idle file can get a footer. |
| File system events | Rejected by reading. They miss other machines' writes, and their queue can overflow. |
| **Keep a descriptor open, and compare its size 5 s after the removal** | Chosen. The delay covers a producer that reopens its file shortly after a rotation. |
| Store the removal as a bit of the slice's fingerprint | The first plan. A new round drops a fingerprint that is not saved yet, the log's resume check would discard unrelated records, and the scanning process sees only its own slices' fingerprints. |
| Store it like a change of identity | Rejected. That ends the round at once, so a stream of deletions would starve the job. |
| **Store it in the slice, between two epochs, like a new slice** | Chosen. It has the end offset, so a restore of the catalog to a lower offset stops the job again. The ledger has it too. |

**Copies.** The removal has a hash for each of the first four lines, which reproduce the rules for a file that is still present: a prefix, an extension, four equal lines, or a marked name with one.
The slice's identity was not enough, because it can be a header alone, and covers the compressed bytes of a gzip file. The scanner also remembers those hashes of each present file. It
used to fail while any file was missing, and with one deletion in every 5 s it would never have found a new file.

**Tests.** `RemovedFileTest`, `JobCoordinatorTest.removalOfAFileWaitsUntilTheOpenEpochIsPrepared`, and `test_saved_files_can_be_deleted_and_are_not_saved_again`.
`earlierStateVersionStopsTheJob` has the former behavior. The models abstract slices to offsets, and a removal changes none.

**A spool directory**, in one run on real processes with one active writer: 437 files arrived in 60 s, and 423 were deleted as soon as the saved-through time had passed them. The longest wait of a record was 2.6 s.
The job continued after a restart of its writers, had each row once, and passed its audit.

**Cost.** One descriptor for each followed file, which prevents the unmounting of its volume. About 45 bytes for each removed file in the slice list and in each ledger entry. A round for each epoch that has removals.

**What remains**, with expected failures:

- A file is deleted while no writer holds its descriptor. Either it was complete, or it was extended first; the directory, the state and the table are equal in both histories. The job stops. On a network
  file system the descriptor's size can be cached, so none is held. That was decided by reading, and not run.
- Removed files still count towards the limit of 20,000 slices. Offsets, owners and times are stored by slice index in the state, the ledger and the writers' logs, and the check for copies needs every removed
  file. Dropping a slice needs a new form of all of them, and was not attempted.
