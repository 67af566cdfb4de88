# Journal

Each entry records one design decision: the problem, the options with their figures, and the choice.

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
- [Letting another client's commit land](external-commits.md)
- [One sequencer for every change to a table](table-sequencer.md)
- [One sequencer for commands](table-requests.md)
- [Replaying dead letters exactly once](dead-letter-replay.md)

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
- [Storage settings from the catalog](catalog-storage-settings.md)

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

## Maintenance

- [Maintenance that does not slow commits](maintenance.md)
- [Which files a table may delete, and when](file-ownership.md)
- [Three writes per row, and what happens to deletes](compaction-levels.md)
- [Merging files, and spreading the work](compaction-data-plane.md)
- [Adopting an earlier committer's rewrites](rewrite-adoption.md)
- [One memory budget for compaction](compaction-memory.md)
- [Why compactors fell behind on idle cores](compactor-utilization.md)
- [Final files, and what queries pay](final-files.md)
- [Final files, column by column](columnar-compaction.md)
- [Queries of a table under ingestion](query-planning.md)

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
