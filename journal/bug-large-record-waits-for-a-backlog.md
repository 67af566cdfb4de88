# A large record waits for the backlog of other slices (open)

**Found by** a model tester, with `--max-log-bytes 8388608`, eight files with a backlog, and one line of 3 MiB in a ninth. The line was unsaved after 40 s, in release 0.5.0 too. With a log of 64 MiB it took 2.2 s.

**Cause.** `LogCapacity.hasSpace` keeps only the last eighth for a slice without records, and a refusal reserves nothing. The other slices take all space that a save frees.

**Not tried.** A refused slice without unsaved bytes could reserve its record's length until its append, its revocation or a timeout.

**Test.** `WriterLogTest.largeRecordIsAdmittedBesideTheBacklogOfAnotherSlice` is an expected failure.
