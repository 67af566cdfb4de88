# A directory outage ended the check for edits

**Found by** a model tester. A saved line was edited, the directory was absent for 1 s, and the job never stopped.

**Cause.** After an I/O error, `FileFollower` dropped the position that the verifier needs, and loaded it again only when the file changed.

**Fix.** The next poll loads it. `EditedFileTest.editDuringADirectoryOutageOfTheFirstPassStopsTheJob` failed before the fix.
