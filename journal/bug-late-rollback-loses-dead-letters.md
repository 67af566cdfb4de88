# A late rollback lost dead letters that storage still had

**Found by** the model that [moved the staged files](cause-dead-letters.md), as a cost of that design.

**Symptom.** The dead-letter table was rolled back after the staged files had expired, 24 hours after their publication. Those dead letters were counted as lost, although the rolled-back snapshot had them.

**Cause.** A publication read only staged files.

**Fix.** For a rolled-back epoch without any staged row, it reads the rolled-back snapshot that had published the job's highest epoch. Those rows pass the same comparison with the head as staged ones, so none is doubled.
To keep staged files longer was rejected earlier, because an erasure must end within three days.

**Test.** `DeadLetterCopiesTest.rolledBackDeadLettersReturnAfterTheDeletionOfTheirStagedFiles` was an expected failure, and passes with the audit.

**Cost.** None without a rollback.

## Still open

| Case | What stands in the way |
|---|---|
| The ledger entries are trimmed too, after 7 days | The backlog and the watermark's counts come from them. It was not attempted, and has an expected failure. |
| The job has superseded epochs | A row has no digest, so its epoch number may be from before a restore. |
| A column was dropped or promoted | The copier needs the staged schema. |
| Only some files of an epoch are gone, or a file is deleted before its publication | The first is short-lived and was not handled. In the second no copy exists. |

**A bug in this fix,** found by a tester (a model): the copy ignored delete files, so erased rows returned, and updated ones were doubled. A snapshot with a delete manifest now supplies no rows, nor does any for an epoch of which the head has a row. Those count as lost.
Test of the first rule: `rowsThatADeleteFileHasErasedDoNotReturnAfterARollback`.
