# A replay took positions for identities

**Found by** model testers of 0.5.0, in three cases on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A job was restarted on a new export with the same file name. The replay saved the 5 records of the earlier job, and counted the 5 new ones as saved earlier. | `DeadLetterClassifier` matched a row with the staged files by epoch, slice and offset, which both jobs shared. | It compares a hash of the slice, offset, value and reason. |
| A replay was paused during a restore. The job saved the records as rows and passed its former epoch number, and the replay then added 10 rows again. | The committer compared the job's UUID and epoch number. | A batch's entry has the epoch's digest, and the committer follows the ledger back to it. The command checks the same after each load. |
| One old dead letter in epoch 1 made the job's own 10 in epoch 6 unreplayable, once their ledger entry was trimmed. | Any surplus row made every epoch suspect. That rule is for release 0.2.0, which recorded no superseded epochs. | The rows that `epochsink.superseded-epochs.JOB` counts are no surplus. If the rows outside its range account for every dead letter of the trimmed epochs, those inside it are superseded. |

**Options that were rejected, by reasoning.**

- To skip every row whose content differs. Users repair `raw_bytes` with an `UPDATE`, and such a row would be skipped with exit code 0. A differing row is
  superseded only if the table also has the job's own row at that position. Otherwise the command exits with 1.
- To name the epoch of the selection in every batch. The committer would read up to 190 ledger entries in the path of the table's commits. The command
  instead verifies each later watermark itself, and names the latest.
- To refuse a batch without a digest if its epoch has two ledger entries. A failover leaves those too, and the command of 0.5.0 could then never replay for a paused job.

**A wrong guess.** The first fix saved the 10 rows of the third case, but still exited with 1 for the old row, whose epoch was below the ledger's floor. The count of the trimmed epochs decides that.

**Tests.** Three tests of `DeadLetterClassifierTest` and `ReplayAfterRestoreTest.batchIsRefusedIfARestoreHasReusedItsEpochNumber` fail without the fix.

**Costs.** A batch's commit reads one ledger entry for each epoch since the command's last load. An updated row in a superseded epoch needs the documented removal of
the old rows and the property. The check across a restore needs both the command and the committer of 0.6.0.
