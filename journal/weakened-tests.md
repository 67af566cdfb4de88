# Tests that had become less strict

Model reviewers named these tests. A model that had not written the changes compared each with its earlier form. The product passes the restored assertions.

| Test | What it had lost | Now |
|---|---|---|
| `MaintenanceLimitsTest.hungReadOfOneTaskDelaysNoOtherTable` | Its limit of 2 s | The limit is back. One task before the fault loads the classes. |
| `MarkerRetentionTest` | The check of `epochId` | Each query has its own `epochId`, which the newest ancestor with its `queryId` must have. |
| `LostOffsetReaderTest.firstJobUnderAnotherNameFindsTheLostOffsetsOfADeletedJob` | A successor that starts at the saved offsets. Its fixture had started the ranges at 0 regardless. | Both starts are cases, with consistent ranges. An epoch that only reaches the saved offsets must leave the loss. |
| `test_delayed_request_commits_no_deleted_file` | Its precondition, so any stall or stop counted as the expected failure | It requires 30 saved records, or the stop for the deleted file. |
| The mutation "a job without a watermark keeps its files while it can commit" | Its simulation, since no seed below 5,000 reached it | `OrphanRemovalTest.filesOfAJobWithoutAWatermarkAreKept` must report the former violation. It needs the dead-letter table, because an adoption gives the main table a watermark. |
| `test_metadata_fault_of_jdbc_catalog_is_blamed_on_storage` | That the first blocker is `object_storage` alone. Earlier samples than the last excluded only `catalog`. | Every sample excludes all other causes but those of a late report, which are correct at a high load. The last is `object_storage` alone. |
| `SchemaChangeTest.statusHasABlockerWhileEachEpochIsStagedAgain` | Its rate rose to a change every 20 ms, because the job saves at 200 ms. That is sound, but the test no longer read the status at 200 ms. | `statusHasABlockerUnlessAnEpochWasSavedRecently` does. |
