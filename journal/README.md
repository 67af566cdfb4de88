# Journal

Each entry records one design decision: the problem, the options with their figures, and the choice. Those under [Bugs](#bugs) record a defect and its fix.

## Commit protocol

- [The baseline](baseline.md)
- [State machines that derive their next step](level-triggered-state-machines.md)
- [Who closes an epoch, and what a rewind replays](epoch-closing.md)
- [One file per process](staging-groups.md)
- [Combining small outputs across processes](inline-rows.md)
- [Building and sending a commit](commit-path.md)
- [Hedging and polling commit calls](commit-scheduling.md)
- [From close to saved](close-to-saved.md)
- [The commits of a shared table](shared-table-commits.md)
- [Overlapping loads of a table](overlapping-loads.md)
- [Verified reads, and stale loads](verified-reads.md)
- [Detecting a rollback after expiry](rollback-detection.md)
- [Inherited files prove ancestry](ancestry-witnesses.md)
- [Letting another client's commit land](external-commits.md)
- [One sequencer for every change to a table](table-sequencer.md)
- [One sequencer for commands](table-requests.md)
- [Replaying dead letters exactly once](dead-letter-replay.md)
- [The count of open dead letters included deleted ones](open-dead-letter-count.md)
- [Staging a backlog during the commit](catch-up.md)
- [A catalog or a bucket that throttles](throttling.md)

## Coordinators and recovery

- [The Raft member: liveness, appends and recovery](raft-member.md)
- [The restart vote gate](vote-gate.md)
- [Restored coordinator state and a lagging catalog](restored-state.md)
- [Two releases on one log](state-format-versions.md)
- [The stall after a coordinator crash](failover.md)
- [False failure detections](failure-detection.md)
- [Recovery on saturated machines, and the restart of all coordinators](saturated-recovery.md)
- [Unexpected exceptions and full disks](exceptions-and-full-disks.md)
- [Coordinator memory that follows the live data](coordinator-memory.md)
- [Bounding the reports that a node holds](report-budget.md)
- [One rule for every shared resource](fair-shares.md)
- [Backlogs beside 0.1.0](backlogs.md)
- [Transport and security](transport.md)
- [Heartbeats only where they detect something](heartbeats.md)
- [Applying a directory of job files](applying-a-directory.md)
- [Remedies that fed their cause](feedback-loops.md)
- [A thousand jobs or tables](many-jobs.md)
- [The steps of a recovery](recovery-steps.md)
- [Processes that are slow but alive](slow-processes.md)
- [Machines that return](returning-processes.md)
- [Storing what a job needs after a restore](job-requirements.md)

## Writers and storage

- [The writer's log](writer-log.md)
- [From the close of an epoch to its last report](epoch-close.md)
- [Encoding small Parquet files](parquet-encoding.md)
- [Bounding a writer's memory](writer-memory.md)
- [A pool of writer processes](writer-pool.md)
- [The cost of a writer process](writer-process-cost.md)
- [From a Kafka fetch to the uploaded bytes](writer-throughput.md)
- [Process start and memory](process-start.md)
- [The cost of a PUT](s3-client.md)
- [Staging an epoch before its close](early-staging.md)
- [Hedging uploads](upload-hedging.md)
- [A slow part of the store](slow-storage-partitions.md)
- [Storage settings from the catalog](catalog-storage-settings.md)
- [The state location](state-location.md)
- [Hosted catalogs](hosted-catalogs.md)
- [Logs in memory first](memory-first-log.md)
- [Compressing and storing files while an epoch is decoded](streaming-encoder.md)
- [Vended credentials](vended-credentials.md)

## Sources, records and times

- [The Kafka source](kafka-source.md)
- [The JSON Lines source](jsonl-source.md)
- [Events per core of each source](source-throughput.md)
- [Avro, Protobuf and mapping](record-formats.md)
- [Binding fields to columns](field-binding.md)
- [Two jobs with the same input](repeated-input.md)
- [A record that uses a new column](added-columns.md)
- [Implausible event times](source-time.md)
- [One source time for a table](table-source-time.md)
- [The saved-through time](saved-through.md)
- [Where a cutover from Flink takes its offsets](flink-cutover.md)
- [Kafka's periodic requests are limited for each broker](kafka-requests-per-broker.md)
- [Deduplication](deduplication.md)
- [Filters and computed columns](expressions.md)
- [A fetch client of our own](kafka-fetch-client.md)

## Maintenance

- [Maintenance that does not slow commits](maintenance.md)
- [Which files a table may delete, and when](file-ownership.md)
- [An erasure left the staged dead letters on Nessie](staged-dead-letters-on-nessie.md)
- [Three writes per row, and what happens to deletes](compaction-levels.md)
- [Merging files, and spreading the work](compaction-data-plane.md)
- [Adopting an earlier committer's rewrites](rewrite-adoption.md)
- [One memory budget for compaction](compaction-memory.md)
- [Why compactors fell behind on idle cores](compactor-utilization.md)
- [Final files, and what queries pay](final-files.md)
- [Final files, column by column](columnar-compaction.md)
- [Queries of a table under ingestion](query-planning.md)
- [A commit log for streams and time travel](commit-log.md)
- [Format version 3](format-version-3.md)
- [The key-range pass](key-range-pass.md)
- [A final task on four cores](parallel-compaction.md)
- [A compactor's CPU time and memory](compactor-cpu-and-memory.md)

## Checks and measurements

- [The outside check](outside-check.md)
- [Faults around the commit protocol](chaos-faults.md)
- [Simulating maintenance](table-simulation.md)
- [Checks without exemptions](simulation-checks.md)
- [Specification review](specification-review.md)
- [Kafka, S3 and Ratis against their sources](upstream-review.md)
- [The simulator's object store](table-sim-store.md)
- [The benchmark's store, and a fair Flink](benchmark-store.md)
- [Flink as the peer](flink-comparison.md)
- [Running the fleet](fleet.md)
- [Where the fleet's time goes](fleet-runs.md)
- [Where the fleet's time goes in 0.6.0](fleet-time.md)
- [The final check of release 0.6.0](final-check.md)
- [Two open bugs of maintenance that were examined and left](deletion-after-a-setting.md)
- [A random test of the runbook's procedures](random-procedures.md)
- [Known issues that stored data cannot decide](undecidable-histories.md)
- [A thousand jobs on a pool](thousand-jobs-on-a-pool.md)
- [The runs behind the figures of 0.6.0](release-0.6.0-runs.md)
- [Tests that had become less strict](weakened-tests.md)
- [The simulator's waits outside its latency model](table-sim-excess.md)
- [Resource faults, and a check of a thousand tables](test-bed-faults.md)
- [The highest rate from Kafka](kafka-comparison.md)
- [The runs behind the figures of 0.5.0](release-0.5.0-runs.md)
- [One queue for all tests](test-queue.md)
- [Tests that failed by chance, or could not fail](dependable-ci.md)
- [Features that 0.6.0 leaves out](removed-features.md)

## Causes of bugs

- [A two-valued answer from an incomplete history](cause-ancestry.md)
- [Facts that the cluster inferred instead of storing](cause-cluster-facts.md)
- [A request cannot assert files, properties or the fields of a spec](cause-commit-conditions.md)
- [Dead letters were staged inside a table that other clients change](cause-dead-letters.md)
- [A field's identity was learned from records](cause-field-identities.md)
- [A job's life cycle was inferred from leftover objects](cause-inferred-job-life-cycle.md)
- [Cause: Kafka positions without evidence were trusted](cause-kafka-positions-without-evidence.md)
- [Processes of old releases ran beside new ones](cause-old-releases.md)
- [Estimates of completeness were reported as facts](cause-source-time-estimates.md)
- [A new Spark stream skips the rows of expired snapshots](cause-spark-stream-start.md)
- [Cause: a file's identity was promised from its content](cause-file-identity-from-content.md)
- [A typed row carries the names of its fields](cause-typed-row-names.md)

## Bugs

- [What the fixes of release 0.4.0 cost in speed](cost-of-fixes.md)
- [An application lost its saved-through time in a new round](bug-application-loses-saved-through-time.md)
- [`audit` undercounted the rows lost by a rollback to another client's snapshot](bug-audit-after-rollback-to-other-client.md)
- [`audit` failed on correct tables, and passed unreadable ones](bug-audit-fails-correct-tables.md)
- [`audit` failed after a job restarted from the beginning under 0.2.0](bug-audit-after-upgrade.md)
- [`audit` passed although a rollback had removed replayed rows](bug-audit-ignores-rolled-back-replay.md)
- [`audit` passed with saved rows missing](bug-audit-overlooks-missing-rows.md)
- [A backup of a file that was repaired in its first four lines was saved again](bug-backup-of-a-short-file.md)
- [The manual's billing SQL returned a short hour, and missed late rows](bug-billing-sql-returns-wrong-hours.md)
- [A busy, intact topic stopped its job as corrupt](bug-busy-topic-reported-corrupt.md)
- [A backup of the catalog was unusable 100 commits later](bug-catalog-backup-without-metadata.md)
- [`close` returned true with unsaved records](bug-close-reports-unsaved-records-as-saved.md)
- [A failover to a less compacted replica stopped its job as truncated](bug-compacted-failover-reported-truncated.md)
- [Compaction changed saved values](bug-compaction-changes-values.md)
- [Compaction crashed, stalled or reordered rows on unusual inputs](bug-compaction-of-unusual-inputs.md)
- [Compressed requests exhausted a coordinator's heap](bug-compressed-requests-exhausted-heap.md)
- [A dead letter advised a mapping without its envelope](bug-confirmation-advice-lacks-path.md)
- [A coordinator with another environment's catalog lost saved rows](bug-coordinator-with-another-catalog.md)
- [A table with another table's properties counted as rolled back](bug-copied-table-properties.md)
- [The owner deleted the files of a copy that had a job](bug-copy-without-garbage-collection.md)
- [Two corrections on Nessie counted as a rollback](bug-corrections-count-as-rollback.md)
- [A damaged base offset skipped Kafka records](bug-damaged-base-offset.md)
- [A damaged ledger entry of a retired job blocked the table's other jobs](bug-damaged-entry-of-another-job.md)
- [Encryption of the dead-letter table was ignored under a running job](bug-dead-letter-encryption-ignored.md)
- [Dead letters did not return after a rollback past a `DELETE`](bug-dead-letter-rollback-past-delete.md)
- [Dead letters stayed unpublished after the removal of their table's first partition spec](bug-dead-letters-without-first-spec.md)
- [The rewrite of dead letters for a partitioned table timed out, and exhausted the heap](bug-dead-letter-rewrite-stalls.md)
- [Undoing a rollback of the dead-letter table doubled dead letters, and blocked its maintenance](bug-undone-dead-letter-rollback.md)
- [A replay skipped the dead letters that a rollback had kept](bug-replay-skips-retained-dead-letters.md)
- [A rollback to another client's snapshot or a restored tag stopped the publication of dead letters](bug-dead-letter-rollback-stops-publication.md)
- [The audit failed after `CREATE OR REPLACE ... AS SELECT` of a dead-letter table](bug-audit-of-replaced-dead-letter-table.md)
- [A request for a dead-letter table created a further table](bug-nested-dead-letter-table.md)
- [A deeply nested schema made the table unreadable, or blocked its job](bug-deeply-nested-schema.md)
- [A deleted row returned in a table that was upgraded from format version 1](bug-deleted-row-returns-after-format-upgrade.md)
- [A failed job's deletion after a restore released the table's source time](bug-deletion-after-restore-releases-source-time.md)
- [A deposed committer committed an epoch of a replaced job](bug-deposed-committer-repeats-successor.md)
- [A Kafka broker without its controller was trusted](bug-deposed-kafka-leader.md)
- [A directory outage ended the check for edits](bug-directory-outage-ends-edit-check.md)
- [A node kept entries that restored voters had given up](bug-diverged-raft-log.md)
- [A drain during a role change removed the node](bug-drain-during-role-change.md)
- [Beside one coordinator of 0.3.0, a dropped table never stopped its job](bug-drop-unconfirmed-beside-previous-release.md)
- [A job that started on a table with rows doubted columns that were added later](bug-earlier-rows-in-later-column.md)
- [An edit in the middle of a source file went unnoticed](bug-edit-in-the-middle-of-a-file.md)
- [`RowEncoder` accepted rows that became dead letters](bug-encoder-accepts-bad-rows.md)
- [An epoch in flight landed after `write.upsert.enabled` was set](bug-epoch-lands-after-upsert.md)
- [Logged lines were saved after a repair of equal length](bug-equal-length-repair-of-logged-lines.md)
- [Erased rows stayed in a paused table, under a tag, and during steady deletes](bug-erased-rows-stay.md)
- [A slice was idle during a transaction or an outage](bug-false-idleness.md)
- [A writer's fast clock carried the saved-through time past unsaved records](bug-fast-writer-clock.md)
- [Two jobs saved a file whose hash was not recorded yet](bug-file-without-a-recorded-hash.md)
- [A node with another object store made a new table's first commits](bug-first-commit-in-another-store.md)
- [One 403 ended the renewal of a bearer token](bug-forbidden-table-ends-token-renewal.md)
- [Files of a writer in another language were never merged](bug-foreign-staged-files-never-merged.md)
- [Former column names were lost with their schemas](bug-forgotten-column-names.md)
- [A paused node forgot `node drain`](bug-forgotten-drain.md)
- [A confirmed rollback was forgotten, and deletes counted as one](bug-forgotten-rollback.md)
- [Generated keys held the encoder threads of other jobs](bug-generated-keys-stall-other-jobs.md)
- [The Helm hook succeeded without applying a job file](bug-helm-hook-reports-success.md)
- [A hung disk on the Raft leader stopped every job](bug-hung-disk-of-the-leader.md)
- [An unanswered schema change delayed the table's other jobs](bug-hung-schema-change-delays-epochs.md)
- [Idle connections without a certificate failed the probes](bug-idle-connections-fail-probes.md)
- [An idle job looked healthy while records waited](bug-idle-job-hides-waiting-records.md)
- [An incomplete snapshot was committed on if the metadata lacked its parent](bug-incomplete-snapshot-without-parent.md)
- [One writer's malformed inline rows changed the values of other writers' rows](bug-inline-rows-shift-other-writers-values.md)
- [Invalid values used the budget for schema changes](bug-invalid-values-use-planning-budget.md)
- [A job file made a writer disclose its secrets](bug-job-file-obtains-writer-secrets.md)
- [JSON keys missed their mappings and columns](bug-json-keys-miss-their-mappings.md)
- [Patterns of a JSON Schema diverted or blocked records](bug-json-schema-patterns.md)
- [A kept `RowEncoder` filled the wrong columns of another table](bug-kept-encoder-fills-other-table.md)
- [A job that kept its schema missed a column](bug-kept-schema.md)
- [The HTTP port refused a browser's large cookies](bug-large-cookies-were-refused.md)
- [A running job repeated the late epoch of a deleted job](bug-late-epoch-of-deleted-job.md)
- [A union's later record filled an earlier record's column one version after it joined](bug-later-record-gains-owned-column.md)
- [The lost-quorum procedure formed a new, empty cluster](bug-lost-quorum-of-a-grown-cluster.md)
- [Counts of time that lost their unit](bug-lost-time-units.md)
- [A marked copy was read before its original](bug-marked-copy-listed-first.md)
- [After an accepted rollback, earlier metadata files were never deleted](bug-metadata-files-after-acceptance.md)
- [Kafka truncations were missed](bug-missed-truncations.md)
- [The removed watermark of a lost job returned](bug-lost-job-watermark-returns.md)
- [A second update restored the payload digest of 0.3.0](bug-recurring-payload-digest.md)
- [Open bugs of tables beside other clients](bug-open-tables.md)
- [Other clients' commits that no committer saw were misjudged after an expiry](bug-unobserved-commits-of-other-clients.md)
- [A large or slow writer log stopped its process](bug-writer-log-size-and-slow-disk.md)
- [A search for a start time delayed other Kafka jobs](bug-timestamp-search-delays-other-jobs.md)
- [Kafka input ran a writer out of memory](bug-kafka-responses-exhaust-heap.md)
- [A TLS consumer stalled after it had waited for memory](bug-tls-consumer-stays-muted.md)
- [A slow Kafka response stalled other jobs](bug-kafka-response-stalls-other-jobs.md)
- [A stale validation stopped a Kafka job as truncated](bug-stale-validation.md)
- [A rollback that was undone after a restore of the main table doubled dead letters](bug-undone-rollback-after-restore.md)
- [An aborted transaction hid a broker's restore](bug-restore-beside-aborted-transaction.md)
- [A late first commit emptied a table on Nessie](bug-nessie-first-commit.md)
- [Schema changes were not applied, or were undone, on Nessie](bug-nessie-schema-changes.md)
- [A namespace of two levels was not created on Nessie](bug-nested-namespace-on-nessie.md)
- [`node add` accepted a node of an earlier release, or a wrong address](bug-node-add-accepts-an-unusable-node.md)
- [A voter with a disk from the single-node time led alone](bug-old-disk-of-a-single-voter.md)
- [Three old disks of five formed the earlier cluster](bug-old-disks-of-a-grown-cluster.md)
- [A writer of 0.3.0 missed a truncation after a writer of 0.4.0](bug-old-writer-misses-truncation.md)
- [A rolled-back replay of 0.2.0 was reported as saved](bug-old-replay-reported-as-saved.md)
- [An open Kafka transaction moved a healthy pool job](bug-open-transaction-moves-pool-job.md)
- [Ordinary records became dead letters](bug-ordinary-records-were-dead-letters.md)
- [A publication and a cherry-pick stopped snapshot expiry](bug-markers-stop-expiry.md)
- [A cherry-pick from a fast-forwarded branch doubled rows](bug-cherry-pick-from-fast-forwarded-branch.md)
- [gzip with a level stopped the publication of dead letters](bug-codec-stops-dead-letters.md)
- [Expiry made other clients commit twice](bug-other-clients-commit-twice.md)
- [A complete last line over 4 MiB never became a dead letter](bug-oversized-last-line.md)
- [An overtaken `job update` changed its table's settings](bug-overtaken-update-changed-table-settings.md)
- [The next commit undid the acceptance of a rollback](bug-overwritten-rollback-acceptance.md)
- [A time before 1970 got the previous partition](bug-partition-before-1970.md)
- [A pool job's source time never advanced](bug-pool-source-time-stands.md)
- [The runbook's steps for a restored catalog dropped the values of a later column](bug-restore-steps-drop-values.md)
- [A pool job stayed on a failing process](bug-pool-keeps-failing-process.md)
- [A pool misjudged idle, paused and moved jobs](bug-pool-misjudges-healthy-job.md)
- [A second pool process with one id stopped jobs](bug-pool-duplicate-id.md)
- [Status kept its figures from before a stall](bug-status-frozen-in-stall.md)
- [Status blamed the catalog for storage](bug-status-blames-catalog.md)
- [Freshness was wrong after a move](bug-freshness-after-move.md)
- [The status page had wrong rates, and omitted a stall](bug-status-page-figures.md)
- [The first dead letters of a job raised no alert](bug-first-dead-letters-raise-no-alert.md)
- [The first update after an upgrade discarded logged records](bug-first-update-discards-log.md)
- [A union's record gained a column that a later record had filled](bug-record-gains-secondary-column.md)
- [A recreated dead-letter table kept the files of its predecessor](bug-recreated-dead-letter-table-shares-files.md)
- [A recreated topic's records were saved while one broker was stale](bug-recreated-topic-and-stale-broker.md)
- [A timed-out `job submit` started after a refused `job delete`](bug-refused-command-settles-nothing.md)
- [An epoch was committed in a removed partition spec](bug-removed-partition-spec.md)
- [A removed watermark counted as a restore of the catalog](bug-removed-watermark-counts-as-restore.md)
- [The logged lines of a repaired gzip file were saved](bug-repaired-gzip-saves-old-lines.md)
- [After a restore, a repeated update skipped the saved records of its topic](bug-repeated-update-skips-restored-topic.md)
- [A replay ran out of memory on compacted dead letters](bug-replay-downloads-whole-files.md)
- [A repeated `job update` reused a stale validation](bug-repeated-update-reuses-validation.md)
- [A replay ignored a changed unit in the schema file](bug-replay-ignores-unit-change.md)
- [A replay saved an old dead letter twice, and trusted a replaced `main`](bug-replay-trusts-row-counts.md)
- [The least privileged certificates could exhaust a coordinator's heap](bug-requests-exhaust-the-heap.md)
- [`job rescale` lowered `min_writers` permanently](bug-rescale-lowers-min-writers.md)
- [The procedure for a restored catalog omitted deleted jobs](bug-restore-omits-deleted-job.md)
- [The audit of deleted jobs failed on a correct table, and ignored another catalog address](bug-audit-of-deleted-jobs-after-restore.md)
- [After a restore of the catalog, a resubmitted job skipped saved records](bug-restore-skips-saved-records.md)
- [A resumed job hung after a broker's restore](bug-restored-broker-hangs-job.md)
- [A restore of Kafka's consumer groups hid a truncation at a start offset](bug-restored-group-at-start-offset.md)
- [Restored coordinator state brought back a replaced job](bug-restored-state-repeats-successor.md)
- [The next commit reverted the retention of `main`](bug-retention-of-main-is-reverted.md)
- [A retried epoch was committed without its staged file](bug-retried-epoch-is-not-checked.md)
- [A reused Protobuf number filled the old column after a reverted schema file](bug-reused-number-after-revert.md)
- [A rewrite that was written below the mount point was committed when the mount returned](bug-rewrite-below-mount-point.md)
- [A rewrite was committed after another engine had deleted its output](bug-rewrite-commits-deleted-output.md)
- [A rollback named epochs that the table had](bug-rollback-names-too-many-epochs.md)
- [Rolled-back dead letters did not return](bug-rolled-back-dead-letters.md)
- [An expiry deleted dead letters that had been published again](bug-rolled-back-dead-letters-expire.md)
- [A wrong Kafka port ended the process](bug-wrong-kafka-port-ends-process.md)
- [A committer created a table in another catalog](bug-committer-creates-table-in-other-catalog.md)
- [The audit counted an earlier job's records for a deleted job](bug-audit-counts-earlier-job-of-a-name.md)
- [The audit failed on a correct table after a restored cutover](bug-audit-fails-after-restored-cutover.md)
- [Another engine's compaction made the table's statistics expire](bug-compaction-expires-statistics.md)
- [Compaction joined one writer's malformed pages with other writers' rows](bug-compaction-shifts-other-writers-values.md)
- [Copied dead letters ignored their table's metrics modes and codec](bug-copied-dead-letters-ignore-properties.md)
- [A mapping out of an envelope confirmed a time unit](bug-envelope-mapping-confirms-unit.md)
- [A flattened delete event with a prefix was a row of nulls](bug-flattened-delete-with-prefix.md)
- [Hung storage of one table delayed the compaction of other tables](bug-hung-rewrite-delays-other-tables.md)
- [A JDBC catalog hid delays of storage](bug-jdbc-hides-storage-delay.md)
- [Logged records ignored a new `on_tombstone` or `schema_subject`](bug-logged-records-ignore-source-update.md)
- [A Protobuf number that was removed twice filled an old column](bug-number-removed-twice.md)
- [After an accepted rollback, a replacement of `main` was missed](bug-replacement-after-accepted-rollback.md)
- [A replay after a restore needed partition spec 0](bug-replay-needs-first-partition-spec.md)
- [A restore of the catalog undid an accepted truncation](bug-restore-before-accepted-truncation.md)
- [A restored broker was missed at a start offset](bug-restored-broker-at-start-offset.md)
- [Deleted rows stayed after a former partition column was dropped](bug-rows-of-a-dropped-partition-column.md)
- [A scan from before `job update` set the start offsets](bug-scan-outlives-update.md)
- [The source time ignored a job that both the catalog and the cluster had lost](bug-source-time-ignores-forgotten-job.md)
- [The source time trailed regular bursts](bug-source-time-trails-bursts.md)
- [Many Kafka jobs overload their process's admin client](bug-kafka-admin-overload.md)
- [One wrong event time counts after an update of the input](bug-outlier-after-input-change.md)
- [The source time passes a file that appeared during a stop](bug-source-time-passes-unlisted-slice.md)
- [A lagging catalog replica stops a new job after 5 s](bug-stale-load-stops-new-job.md)
- [A move to another rack's replica is reported as a truncation](bug-follower-fetch-reported-truncated.md)
- [The source time ignores a lost job that was retired in the backup](bug-job-retired-in-backup.md)
- [The source time ignores a deleted job after a restore within a term](bug-restore-within-a-term.md)
- [One wrong event time counts after an update of `event_time_column`](bug-outlier-after-column-change.md)
- [The source time passes an unlisted file beside a backlog](bug-unlisted-slice-beside-backlog.md)
- [The check of adopted epochs keeps a job from starting](bug-adoption-file-check.md)
- [The search for lost jobs ends a retirement](bug-lost-retirement.md)
- [A stale view stopped a job for a file that maintenance had deleted](bug-stale-view-reports-missing-file.md)
- [A rolled-back compaction was committed again](bug-rolled-back-rewrite-is-committed-again.md)
- [`audit` missed rolled-back rows of a removed watermark](bug-rolled-back-rows-of-removed-watermark.md)
- [A repair after a rotation or a rename doubled a file's lines](bug-rotation-repair-doubles-lines.md)
- [Other clients' rows hid a restore of the catalog](bug-row-count-hides-restore.md)
- [Repeated schema changes kept a job from saving](bug-schema-changes-starve-a-job.md)
- [A Protobuf number that a schema file used again filled the old column](bug-schema-file-reuses-number.md)
- [Values that silently became null, 0 or true](bug-silent-nulls.md)
- [The saved-through time passed a link without a target, and a directory](bug-skipped-directory-entries.md)
- [With commit calls of over 5 s, finished rewrites missed request after request](bug-slow-catalog-starves-compaction.md)
- [A leader with slow syncs or a hung snapshot did not step down](bug-slow-disk-of-the-leader.md)
- [A closed node could still write to its data directory](bug-disk-probe-after-close.md)
- [Several certificates could fill the heap, and several addresses the connections](bug-several-clients-exhaust-a-coordinator.md)
- [A process that could not upload kept its slices beside fewer standbys](bug-smaller-standby-is-never-used.md)
- [A node that could read storage, but not write it, kept its tables](bug-node-that-cannot-upload.md)
- [Upload probes blocked a failover, isolated a healthy node, and missed two directories](bug-upload-probes-compared-different-tables.md)
- [Upload probes missed a new table, and timed out on a slow store](bug-upload-probes-missed-failovers.md)
- [Uploads of over 6 s blocked the failover of a node with several tables](bug-slow-uploads-block-failover.md)
- [Status was healthy for one epoch while an added input waited](bug-healthy-status-with-added-input.md)
- [Each retry of `job update` withdrew its own queued settings](bug-retries-withdrew-their-settings.md)
- [A process that could not upload stalled its job once for each of its writers](bug-standbys-of-a-lagging-process.md)
- [The lag of a JSON Lines job stopped growing while a writer's log was full](bug-lag-of-a-full-log.md)
- [A listener with no entry after its snapshot kept a state that restored voters had given up](bug-snapshot-without-a-digest.md)
- [An overtaken command's queued settings were applied, and it created its table](bug-queued-settings-of-an-overtaken-command.md)
- [A job stayed with an owner that its writers could not reach](bug-owner-that-writers-cannot-reach.md)
- [Open: late commands, and the disk of a single node](bug-open-commands-and-old-disks.md)
- [`job delete --retire` deleted the job, and then was refused](bug-deletion-before-refused-retirement.md)
- [`table accept-snapshot` was never tried behind 16 requests](bug-acceptance-starved-by-requests.md)
- [A listener that kept running served a state that restored voters had given up](bug-running-listener-after-a-restore.md)
- [With SASL, a wrong Kafka port still ended the process](bug-sasl-at-wrong-port.md)
- [A leader with a hung snapshot was elected again](bug-hung-snapshot-is-elected-again.md)
- [One stopped listener in `--peers` blocked the election](bug-listener-in-peers-blocks-election.md)
- [Hours counted as complete after a restore or a rollback](bug-source-time-after-lost-epochs.md)
- [A late copy of a command undid later commands](bug-stale-commands.md)
- [One stale load stopped a job for a column that exists](bug-stale-load-stops-a-job.md)
- [A writer's stale log was continued after a Kafka truncation](bug-stale-log-after-truncation.md)
- [A cached or incomplete history of a subject](bug-stale-schema-history.md)
- [A start time skipped deleted records whose segments still existed](bug-start-time-before-segment-removal.md)
- [`start_from` a time skipped records](bug-start-time-skips-records.md)
- [A stopped node stayed `disk stalled`](bug-stopped-node-stayed-disk-stalled.md)
- [A Protobuf rename that the job had already saved became ambiguous after the upgrade](bug-stored-rename-is-doubted.md)
- [A Spark stream committed a batch twice on Nessie](bug-stream-commits-twice-on-nessie.md)
- [Operators' procedures that got stuck](bug-stuck-operator-procedures.md)
- [Two JSON keys shared a suffixed column](bug-suffixed-column-shared.md)
- [Spark could not read a table whose name has `#`](bug-table-name-with-hash.md)
- [A tag that expiry removed was not restored, or got another schema](bug-tag-is-not-restored.md)
- [The temporary file of a killed upload was never deleted](bug-temporary-file-stays.md)
- [Token requests used the proxy of the catalog's host](bug-token-requests-ignore-no-proxy.md)
- [Dead letters that were cut to 64 KiB](bug-truncated-dead-letters.md)
- [Two jobs filled an integer column with different time units](bug-two-jobs-mix-time-units.md)
- [A confirmed time unit did not apply to other jobs](bug-confirmed-unit-is-not-shared.md)
- [Two jobs saved one file twice](bug-two-jobs-save-one-file.md)
- [Distinct files with a long common prefix stopped two jobs](bug-common-prefix-stops-two-jobs.md)
- [A deleted job's files were saved again](bug-files-of-a-deleted-job.md)
- [A rollback that was undone while no committer ran stopped the job later](bug-undone-rollback-is-remembered.md)
- [After the upgrade, a union's record moved to a new column](bug-union-record-moves-after-upgrade.md)
- [A unit for a column that does not exist yet stopped the job](bug-unit-of-future-column.md)
- [An entry of `column_timestamp_units` after another column took its name](bug-unit-of-replaced-column.md)
- [A part of a JSON Schema that only declared units hid the other parts' types](bug-unit-only-schema-hides-types.md)
- [JSON times got another alternative's unit, or none](bug-units-of-json-alternatives.md)
- [A union of two time units conflicted with itself](bug-units-of-union-branches.md)
- [Unusual source files stopped or delayed jobs](bug-unusual-source-files.md)
- [Gzip files delayed other files and the source time](bug-gzip-files-delay-others.md)
- [Storage replies were trusted without proof](bug-unverified-storage-replies.md)
- [Commands without effect starved `job update`](bug-update-starved-by-other-commands.md)
- [A usage error printed a secret from an `@FILE`](bug-usage-error-prints-secret-of-argument-file.md)
- [Values in another field's column, or in two units](bug-values-in-other-columns.md)
- [A voter that missed `node add` did not elect the added voter](bug-vote-for-an-added-voter.md)
- [A job of a dropped table held the source time of the new one](bug-watermark-of-dropped-table.md)
- [The manual contradicted itself](bug-manual-contradicts-itself.md)
- [An erased row stayed in a file that another client wrote](bug-erased-row-in-file-of-another-client.md)
- [Logged JSON ignored a schema that an update added](bug-logged-json-ignores-new-schema.md)
- [A restore under running coordinators doubled dead letters](bug-restore-doubles-dead-letters.md)
- [A snapshot with statistics kept erased rows](bug-statistics-keep-erased-rows.md)
- [One truncated read made `audit` report damage](bug-audit-of-truncated-read.md)
- [Invalid values gave exit code 1](bug-exit-code-of-invalid-values.md)
- [A replay repeated its rows after an undone rollback](bug-replay-after-undone-rollback.md)
- [Dead letters were not published again after a branch replaced `main`](bug-dead-letter-branch.md)
- [A snapshot that lacked files was committed on after its expiry](bug-expired-snapshot-lacks-files.md)
- [Over 32 unobserved commits of other clients were misjudged](bug-many-unobserved-commits.md)
- [An epoch was reported as saved although its file was deleted during the commit](bug-committed-file-is-missing.md)
- [An adopted epoch, and an epoch's dead letters, were saved without their files](bug-unchecked-files-of-saved-epochs.md)
- [After a restore, a job under another name skipped a deleted job's records](bug-renamed-job-skips-restored-records.md)
- [Orphan removal deleted the record of a deleted job](bug-orphan-removal-deletes-job-record.md)
- [A resubmission with another `source.type` kept the old offsets](bug-resubmission-with-another-source-type.md)
- [A replay reported absent rows as saved after a branch replaced `main`](bug-replay-after-replacement-by-branch.md)
- [A replay exited with 1 after an ordinary rollback to another client's snapshot](bug-replay-undecided-after-ordinary-rollback.md)
- [The client's `close` forgot a closed writer's unsaved records](bug-client-close-forgets-closed-writer.md)
- [Errors quoted credentials in unusual forms](bug-unusual-credentials-in-errors.md)
- [Slow PUTs were repeated one after another](bug-slow-puts-repeated-in-sequence.md)
- [Wrong event times advanced the source time](bug-wrong-event-times-count.md)
- [Open bugs of values and schemas](bug-open-values.md)
- [Two gaps in the check of committed files](bug-gaps-of-the-committed-file-check.md)
- [A job stalled after an exception in its committer](bug-job-stalls-after-exception.md)
- [Expiry hid a replay that was rolled back under 0.2.0](bug-old-replay-after-expiry.md)
- [One slow broker stalls the saved-through times of many jobs](bug-one-slow-broker.md)
- [A rollback lost the dead letters of an earlier job with the same name](bug-rollback-of-reused-job-name.md)
- [Rollbacks to snapshots of release 0.2.0](bug-rollback-to-earlier-release.md)
- [The uncommitted files of a deleted job stayed](bug-uncommitted-files-of-deleted-job.md)
- [A rollback under 0.3.0 that was undone after the upgrade doubled dead letters](bug-undone-rollback-after-upgrade.md)
- [A foreign writer's page header could end the coordinator](bug-page-header-ends-coordinator.md)
- [Distinct files with the same name and prefix stopped the second job](bug-same-name-and-prefix.md)
- [The audit reported a superseded metadata file as missing](bug-audit-of-superseded-metadata-file.md)
- [A writer never reconnected after a late pause](bug-late-pause-prevents-reconnection.md)
- [The removal of a watermark lost unpublished dead letters](bug-removed-watermark-loses-dead-letters.md)
- [A table's first submission was refused although its settings were applied](bug-timeout-refused-an-applied-request.md)
- [A new slice waited for a round without a fault](bug-new-slice-waits-for-a-quiet-round.md)
- [A state of the commit log counted as current while its successor was unknown](bug-commit-log-unknown-successor.md)
- [A computed number was parsed as an ISO 8601 time](bug-computed-number-parsed-as-time.md)
- [A restart replayed discarded records](bug-discarded-log-replayed.md)
- [Records without an id were duplicates of each other](bug-empty-deduplication-key.md)
- [A follower's offset range could count as the leader's](bug-follower-range-taken-for-leader.md)
- [A burst on a full log disk stopped the healthy jobs of a process](bug-full-disk-stopped-healthy-logs.md)
- [Concurrent compression could end a process with a free heap](bug-gc-locker-retries.md)
- [The chart's new defaults broke `helm upgrade`](bug-helm-upgrade-needed-new-secrets.md)
- [A null was saved as a column's default value](bug-null-becomes-default-value.md)
- [A typed row with a null in a computed column was a dead letter](bug-null-in-computed-column.md)
- [Timed fetches delayed partitions that a response had omitted](bug-paced-fetch-omits-partitions.md)
- [An append that ran out of heap left part of its record in the log](bug-partial-log-entry.md)
- [The uploads to a refused prefix took every permit](bug-refused-prefix-takes-every-permit.md)
- [A retained state depended on the table's present settings](bug-retained-state-followed-the-table.md)
- [An expression rounded a fee the wrong way](bug-rounded-quotient.md)
- [Slow compactors made the manifest list grow with their thread count](bug-slow-final-tasks-lengthen-manifest-list.md)
- [A spill continued after its client had released the data directory](bug-spill-after-close.md)
- [Throttling exempted a process from exclusion without a limit](bug-throttling-exempts-a-process-without-limit.md)
- [Two tests reserved one port](bug-port-reserved-twice.md)
- [Epochs that an acceptance recorded as lost counted as saved](bug-accepted-epochs-count-as-saved.md)
- [A topic that was added to an old job never started](bug-added-topic-lists-every-ledger.md)
- [Bloom filters made compaction exhaust the heap](bug-bloom-filters-exhaust-heap.md)
- [A union's branch changed its column, or shared it](bug-branch-columns.md)
- [The checker reported duplicates when a JSON Lines job started late](bug-checker-misnumbers-files.md)
- [After a restore, a successor's check compared start fingerprints](bug-cutover-compares-start-fingerprints.md)
- [One damaged job record removed the table's times](bug-damaged-record-removes-table-times.md)
- [A date without a year was saved as the year 0](bug-date-without-year.md)
- [Dead letters and deleted jobs exhausted the heap](bug-dead-letters-exhaust-heap.md)
- [Dead letters were doubled, discarded, kept after their erasure, or out of reach](bug-dead-letters-lost-or-doubled.md)
- [Empty directory objects made orphan removal fail](bug-directory-objects-fail-orphan-removal.md)
- [An empty file did not hold the source time](bug-empty-file-passes-source-time.md)
- [JSON Lines files took a writer's heap outside every share](bug-files-exhaust-writer-heap.md)
- [A cancelled read failed the rewrites of other tables](bug-interrupt-reaches-next-task.md)
- [Kafka records were skipped when the writer could not read the topic's policy](bug-kafka-gap-without-permission.md)
- [An upgraded writer stopped Kafka jobs that have an interceptor](bug-kafka-interceptors-refused.md)
- [A key kept the decoding of its replaced column](bug-key-keeps-old-decoding.md)
- [The query for late rows returned corrected rows](bug-late-row-query-bills-corrections.md)
- [A truncated listing without a token counted as complete](bug-listing-without-token.md)
- [Two commands of the manual failed as printed](bug-manual-commands-fail-as-printed.md)
- [The migration numbered an earlier job after its successor](bug-migration-numbers-earlier-job-last.md)
- [A misspelled mapping saved nulls](bug-misspelled-mapping-saves-nulls.md)
- [An accepted nested mapping was ignored](bug-nested-mapping-is-ignored.md)
- [A new owner's catalog id hid the records of lost jobs](bug-new-owner-hides-job-records.md)
- [An hour is complete although some of its records are dead letters](bug-open-dead-letters-and-source-time.md)
- [A table whose name has `?` was unreadable](bug-question-mark-in-table-name.md)
- [Two read errors counted as "no successor"](bug-read-errors-hide-successor.md)
- [A removed watermark hid one loss, and revived another](bug-removed-watermark-and-lost-offsets.md)
- [A rename invalidated a kept `RowEncoder`](bug-rename-invalidates-encoder.md)
- [A replay took positions for identities](bug-replay-compares-positions.md)
- [A restore under release 0.3.0 counted as the removal of a watermark](bug-restore-under-an-early-release.md)
- [A rollback of a table with many jobs could not be accepted](bug-rollback-of-many-jobs.md)
- [A slow node made the state of a 0.5.0 node diverge](bug-slow-node-diverges-earlier-release.md)
- [On a slow store, a writer without storage was never excluded](bug-slow-store-keeps-failed-writer.md)
- [A broker that was cut off from its controller chose a start offset, or stopped a job](bug-start-beside-a-fenced-broker.md)
- [A start offset lost its hash, so a restored broker skipped records](bug-start-offset-without-hash.md)
- [`job submit` printed "after epoch 0" for a job that continued](bug-submission-prints-epoch-zero.md)
- [The table properties kept their times after a rollback](bug-table-times-after-rollback.md)
- [`audit` failed on a store that throttled its reads](bug-throttled-audit-fails.md)
- [A throttled prefix or table delayed the others](bug-throttled-owner-starves-others.md)
- [Staged files passed the check although readers misread them](bug-unreadable-staged-files.md)
- [Valid Parquet files stopped the job](bug-valid-staged-files-refused.md)
- [A replaced struct column stopped its job at the next restart](bug-replaced-struct-is-required.md)
- [`audit` passed damaged tables, and failed correct ones](bug-audit-verdicts.md)
- [Credentials in `table_properties` were stored](bug-credentials-in-table-properties.md)
- [One dead letter in each of 330 jobs disabled the list of jobs](bug-dead-letters-enlarge-job-list.md)
- [A denied subject made dead letters](bug-denied-subject-makes-dead-letters.md)
- [An empty list was saved as null](bug-empty-list-becomes-null.md)
- [Rounds never ended with 400 processes and 20,000 slices](bug-endless-rounds.md)
- [Earlier requests and commands took effect after later ones](bug-late-commands.md)
- [Saved rows were lost with a rewrite's output](bug-lost-rewrite-output.md)
- [A misspelling below a null saved nulls](bug-misspelling-below-a-null.md)
- [A restore undid a column's type](bug-restore-undoes-column-type.md)
- [Eight refusals by chance delayed a job by 10 s](bug-single-upload-delayed-by-refusals.md)
- [A series of submissions stopped every job of a shared table](bug-submissions-stop-shared-table.md)
- [A successor without a subject mixed time units](bug-successor-unit-without-history.md)
- [On a slow store, a writer without storage stalled its job for 30 s](bug-slow-store-delays-exclusion.md)
- [An equality delete prevented the reversal of a rewrite](bug-equality-delete-blocks-reversal.md)
- [Each request proved every marker behind a gap](bug-marker-proofs-delay-commits.md)
- [The reversal of a rewrite brought deleted rows back](bug-reversal-restores-deleted-rows.md)
- [A denied subject made dead letters of records with a new field](bug-denied-subject-after-a-new-field.md)
- [A mapping below a null stopped a correct job](bug-hidden-mapping-stops-a-correct-job.md)
- [Requests that lost to a copy retained their files outside every budget](bug-losing-uploads-exhaust-heap.md)
- [A paused job's table was not verified](bug-paused-job-is-not-verified.md)
- [Four replaced tests were less strict](bug-replaced-tests-were-less-strict.md)
- [A replay emptied its directory while a file was still being written](bug-replay-deletes-directory-in-use.md)
- [A move between a broker's disks stopped the job](bug-disk-move-is-taken-for-truncation.md)
- [Epochs below a lost data mount counted as saved](bug-epochs-below-data-mount.md)
- [A failover copied the whole state three times for each job](bug-failover-copies-the-state-for-each-job.md)
- [The shared Kafka fetcher waited once for each partition](bug-fetcher-waits-for-each-partition.md)
- [An epoch whose file was deleted in flight lost its rows, or left the table unreadable](bug-file-deleted-in-flight.md)
- [Freshness omitted a backlog, and an idle job raised the stall alert](bug-freshness-omits-logged-backlog.md)
- [A deleted job's log kept the process's memory on a full disk](bug-log-without-slices-keeps-memory.md)
- [Large values in different columns exhausted the committer's heap](bug-long-bounds-exhaust-the-heap.md)
- [A brief refusal of a login disabled the Kafka admin client](bug-refused-login-disables-admin-client.md)
- [A rewrite with a missing output was not reversed after other clients' changes](bug-refused-reversal.md)
- [The removal of a saved file stopped its job](bug-removed-file-stops-job.md)
- [A replay doubled the dead letters of a job that had lost all its epochs](bug-replay-after-loss-of-all-epochs.md)
- [A final file had rows out of the order of their epochs](bug-rows-out-of-epoch-order.md)
- [Small gzip files delayed a growing one](bug-small-gzip-files-wait-for-permits.md)
- [A saturated node reported delayed jobs as healthy](bug-stale-status-of-a-saturated-node.md)
- [Status had wrong figures for dead letters and rolled-back rows](bug-status-of-dead-letters-and-rollbacks.md)
- [Rows under a large equality delete, or one with a dropped key column, were never purged](bug-unpurged-equality-deletes.md)
- [260 jobs with 1,000 columns disabled the list of jobs](bug-wide-jobs-disable-the-list.md)
- [Copies of ledger entries hid an abandoned branch](bug-copies-hide-abandoned-branch.md)
- [The unreadable objects of a deleted job stopped the other jobs of its table](bug-deleted-job-stalls-table.md)
- [An earlier job hid the records of a lost one](bug-earlier-removed-job-covers-lost-job.md)
- [A hung replay or retirement stopped the other jobs of its table](bug-hung-change-stalls-table.md)
- [A confirmation and a registration took effect too late](bug-late-confirmation-and-registration.md)
- [A late rollback lost dead letters that storage still had](bug-late-rollback-loses-dead-letters.md)
- [One job's dead letters stopped those of the others, or the whole table](bug-one-job-stops-dead-letters.md)
- [Two permanent refusals counted as outages](bug-refusals-count-as-outages.md)
- [A removed node kept committing](bug-removed-node-keeps-committing.md)
- [A restore was checked only for one name and one policy](bug-requirements-follow-the-name.md)
- [The steps after a restore changed saved values](bug-restore-changes-decoded-values.md)
- [A resumed job stopped again for its old reason, or waited for 30 s](bug-resumed-job-stops-again.md)
- [A retried PyIceberg commit on Nessie counted as a rollback](bug-retried-overwrite-counts-as-rollback.md)
- [A paused job kept its pool from replacing lost writers](bug-stopped-job-blocks-pool.md)
- [A leader with another catalog completed no pending command](bug-unregistered-leader-completes-no-command.md)
- [A rewrite with an undone schema could be adopted after a restore](bug-adopted-rewrite-has-a-lost-schema.md)
- [Status showed no compaction backlog while 46,000 files were due](bug-backlog-omits-due-files.md)
- [A denied subject made dead letters beside a deferred schema change](bug-denied-subject-beside-a-deferred-change.md)
- [Tables that the catalog often refused delayed the healthy ones](bug-often-refused-tables-delay-others.md)
- [A replay saved nulls for a misspelled mapping](bug-replay-checks-no-mapping.md)
- [A rolled-back job hid the offsets that a restore had lost](bug-rolled-back-job-covers-lost-offsets.md)
- [After one null, only an object refuted a wrong mapping](bug-scalar-refutes-no-hidden-mapping.md)
- [A job whose owner did not answer had the phase `aligning`](bug-silent-owner-shows-aligning.md)
- [The Raft snapshot exhausted the heap](bug-snapshot-exhausts-the-heap.md)
- [A key that could get no column shortened every epoch](bug-unusable-key-shortens-epochs.md)
- [A rollback past an acceptance named too few lost epochs](bug-rollback-past-an-acceptance.md)
- [`audit` did not verify a table after another client had expired its deletion](bug-audit-after-expired-deletion.md)
- [A table without orphan removal had no usable backup of the catalog](bug-backup-without-orphan-removal.md)
- [After a restore, a job was compared by offsets that the table had lost](bug-cached-position-outlives-restore.md)
- [A deleted job's damaged record kept a new job from starting](bug-damaged-record-blocks-new-job.md)
- [A correct mapping stopped its job or its replay](bug-declared-path-stops-a-job.md)
- [A failover before a pause left the table unverified](bug-failed-owner-leaves-table-unverified.md)
- [A job stopped for a missing file that had returned](bug-file-check-is-not-repeated.md)
- [A writer that may not store dead letters kept its slices](bug-first-epoch-overtakes-access-probe.md)
- [A job with a JSON Schema mixed time units with earlier rows](bug-json-successor-mixes-units.md)
- [A large record waits for the backlog of other slices (open)](bug-large-record-waits-for-a-backlog.md)
- [A mapped field skipped three checks of its identity](bug-mapped-field-skips-history-checks.md)
- [A reused Avro name filled the column of the renamed field](bug-reused-avro-name.md)
- [The final encoding of a paused job's last file came after 64 s instead of 30 s](bug-merge-postpones-final-encoding.md)
- [Moved start offsets hid the epochs of an undone rollback](bug-moved-start-hides-returned-epochs.md)
- [A process that could not upload was readmitted after each exclusion](bug-process-without-uploads-is-readmitted.md)
- [The removal of a watermark closed its job's dead letters](bug-removed-watermark-uncounts-dead-letters.md)
- [A replay refused the dead letters of a job that had continued](bug-replay-refuses-continued-job.md)
- [After any rollback, a second replay made replayed dead letters count as open](bug-replayed-dead-letters-count-as-open.md)
- [After a restore, snapshots counted too few open dead letters](bug-restore-keeps-deleted-count.md)
- [A restore of the catalog and the coordinators to just before an update changed saved values](bug-restored-state-lacks-an-update.md)
- [A job repeated its successor after a rollback was undone](bug-resumed-successor-is-repeated.md)
- [A kill after `isRevoked()` saved discarded records](bug-revocation-precedes-discard.md)
- [A rewrite with an undone schema was committed after a restore](bug-rewrite-survives-a-restore.md)
- [A paused job's count of open dead letters stayed 0 after a rolled-back deletion](bug-rolled-back-deletion-stays-counted.md)
- [A slow `audit` took minutes, and gave no verdict](bug-slow-audit-gives-no-verdict.md)
- [The Raft leader ran out of memory while a follower that needed its snapshot was down](bug-snapshot-retries-exhaust-the-heap.md)
- [A follower that did not replicate stalled its partition for 5 minutes](bug-stalled-follower.md)
- [Uneven epochs left rows out of order within a file](bug-tasks-skip-epochs.md)
- [One unreadable requirement stopped every job of its table](bug-unreadable-requirement-stops-all-jobs.md)
- [An update skipped its check if it preceded the record of the previous check](bug-update-races-its-check.md)
- [An upgraded job's first change of its decoding was not recorded](bug-upgraded-job-has-no-decoding.md)
- [A stale load hid a missing file from the audit](bug-stale-load-hides-missing-file.md)
