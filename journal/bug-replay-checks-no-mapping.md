# A replay saved nulls for a misspelled mapping

**Found by** a model tester.

**Symptom.** The file of a deleted job got `amount: value.cnets` and `on_unknown_field: ignore`. The replay saved nulls, and the dead letters then counted as replayed.

**Cause.** Only `job submit` and `job update` compare a mapping with a sample, and only a job's owner reads the writers' evidence of its path. A replay discarded that evidence,
also for an existing job whose mapping was still unconfirmed.

**Fix.** `RequiredMappings` applies the owner's rule, `PathEvidence.isRefuted`, to each batch before it is committed. For a deleted job it checks each path that is not optional.
For an existing job it checks the unconfirmed paths that no epoch has found, which `JobDetails.found_mappings` now tells.

| Option, compared by reading | Why not |
|---|---|
| Sample the source, as `job update` does | The source of a deleted job can be gone |
| Check each unconfirmed mapping of an existing job | A job that was submitted on an empty source keeps those for good, so correct replays would fail |

**Tests.** `test_replay_refuses_a_misspelled_mapping_in_the_file_of_a_deleted_job`, and `RequiredMappingsTest`.

**Cost.** If the dead letters of a deleted job lack a correct path, its file must mark that as optional.
