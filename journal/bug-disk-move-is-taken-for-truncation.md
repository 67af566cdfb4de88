# A move between a broker's disks stopped the job

**Found by** a model's review of Kafka's source, and reproduced on a real broker. A quiet partition moved to another log directory, and its job stopped with `was truncated to below offset 50`, also after `job resume`.

**Cause.** The moved replica knows only the leader epochs of its batches, so it answers -1 for the current epoch. The source took each such answer for a truncation.

**Fix.** An elected leader always knows its own epoch, so that answer counts as a truncation only if the leader's epoch is below the requested one. Otherwise the fetch decides: an offset beyond the end stops
the job as before. If the position has the exact epoch of a batch, that batch must be below the log's start, and else the first fetched batch stops the job.

The first form made the fetch client itself pass such an answer, which `FetchClientDifferentialTest` refused: other readers must behave like the stock consumer. Only a slice's listener now takes over that decision.

The report had only a start offset. The test showed the same stop at a saved offset whose records had expired.

**Tests.** Both cases of `KafkaDiskMoveTest` failed before the fix. `CompactedReplicaTest.stopsAtARecordThatALeaderWithoutItsEpochHasNotDeleted` covers the stop that stays.
