# A kill after `isRevoked()` saved discarded records

**Found by** a model tester, on real processes. A program called `discardUnsavedRecords` until `isRevoked()`, as the method's documentation says, and was killed before `onRevoked`.
Its restart replayed the discarded records from the log, in place of the new ones.

**Cause.** `WriterLog.discardRecords` revoked the appenders, and then [deleted the files](bug-discarded-log-replayed.md). Only the callback waited for the deletion.

**Fix.** The log deletes its files first, and meanwhile refuses appends as a full log does. So `isRevoked()`, the result `REVOKED` and a failed `whenSaved` all follow the deletion.

| Option | Result |
|---|---|
| Delay only `isRevoked()` | Not built: an append and `whenSaved` also show the revocation. |
| Delete under the log's lock | Not built: a hung disk would block `tryAppend`, and the lock of the files is taken first. |

**Test.** `LogSpillerTest.discardRevokesAnAppenderOnlyAfterItsFilesAreDeleted` failed before the fix.

**Cost.** Each append reads one more field. On a hung disk, the source sees a full log until the deletion ends.
