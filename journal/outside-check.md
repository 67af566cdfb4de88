# The outside check

The checker must prove "exactly once, and never part of an epoch" for every snapshot of a run with 20 million rows and
240,000 files, while compaction replaces those files and expiry removes the snapshots. It must also split over machines.
It was written from the promises, the protocol's comments and the commands' documented behaviour, by an author who wrote
no product code.

## The promises, and what checks each

The list comes from the requirements and from every page of the manual. "Added" marks what a second checker, who also wrote
no product code, found documented but unchecked. Each added check has a test with a damaged history or table.

| Promise | Source | Check |
|---|---|---|
| P1 to P8, liveness | guarantees.md | Its table names each check: `EpochCheck`, `AdmissionCheck`, `CommitOrderCheck`, `ContentCheck` |
| One commit per epoch: a request holds at most `max_snapshots_per_request` epochs of a job | protocol.md | Added: `MetadataCheck`, on every request, applied or not |
| Nothing is acknowledged upstream before it is saved | sources.md | Added: the consumer groups are polled every 100 ms during the load, and compared with the applied commits |
| The watermark changes with the rows, and has the exact totals | reading-tables.md | Added: `MetadataCheck` |
| The source time never moves back, and an hour behind it is complete | reading-tables.md | Added: `MetadataCheck`. A slice's first event, and one after an idle period, may be late. |
| Filters skip only files without matching rows | reading-tables.md | Column bounds; added: each row's partition. No random-fault run had had a partitioned table. |
| Incremental readers, which skip `replace` snapshots, miss no row | maintenance.md | A snapshot without an epoch changes no row; added: an epoch's snapshot is an `append` |
| Other clients' rows and snapshots survive | maintenance.md | `ContentCheck`; added: no request expires such a snapshot |
| A query outlives its snapshot | maintenance.md | The slow reader, 20 s into a grace period of 60 s; added across machines (`bench-part read`) |
| Each bad record is one dead letter with its bytes | records.md | `ContentCheck`, `RowVerifier` |
| `audit` accepts a correct table, also during ingestion | table-format.md | Added: it runs at the end of each random-fault run, and every 45 s across machines |
| Clocks affect timing only | guarantees.md | Added across machines: clocks are set between 10 s behind and 17 s ahead |
| A compactor can be killed at any time | compactors.md | Added across machines: one compactor process takes faults like the others |
| Old or empty disks, and a power loss, lose nothing | coordinator-cluster.md | P1 and P6 under those faults |

A third checker, who wrote no code of the product or the harness, listed the promises made since release 0.1.0. *Random* means
real processes under random faults, and *simulated* the deterministic simulation; a test name means scripted faults or none.

| Promise | Source | Check |
|---|---|---|
| Writers that share a file still own their slices singly, and the ledger names them | protocol.md | Random: `EpochCheck`, `LedgerOwnerCheck`. Simulated: a file has rows of its group only. |
| Inline rows are durable before PREPARED, and saved once | protocol.md | Random: `ContentCheck`, also in `chaos-mixed-staging`; `groups.pml` |
| Reports and staging fit the heap, whatever the partitions | protocol.md, records.md | Random: no process exits in `chaos-backfill`. `BackfillIT`, `BoundedHeapTest` |
| Files follow bytes and partitions, not writers | protocol.md | `BackfillIT`, `FileBudgetTest` |
| A saved epoch's files exist in the table's store, with their sizes | protocol.md | Random: the final scan. `StagedFileCheckTest`, `StorageCheckerTest` |
| Nothing is committed or deleted on a truncated read; a lagging replica stops no job | table-format.md, protocol.md | Random: `truncated_reads`, `stale_loads`. Simulated |
| Compaction brings no deleted row back, and removes no other | maintenance.md | Random, and `deletes`: `ContentCheck` on each snapshot. Simulated |
| Deleted rows are purged, and delete files dropped | maintenance.md | `CompactionDeletesTest`; the stated times are unchecked from outside |
| Final files are sorted, and obey the write properties | maintenance.md | `RowRewriterTest`, `test_compaction.py`. Random runs check their rows, not their order. |
| Only a table's own unneeded files are deleted, and none after a rollback | maintenance.md | Simulated: `DeletionChecker`. `DeletionSafetyTest`. Random: the slow reader |
| The guard tag pins no row; a removed tag is restored | maintenance.md | Simulated. `SequencerTest`, `ReferenceTest` |
| A catalog that lacks a feature still gets epochs | maintenance.md | Simulated. `SequencerTest`; no hosted catalog |
| A deleted job's dead letters are published | operations.md | Simulated. `SequencerTest` |
| A replayed dead letter is saved once | records.md | `ReplayIT` |
| A record sent after a schema change has the new schema | reading-tables.md | Simulated: `JobChecker`. `test_running_job.py` |
| The table's source time is the minimum over its jobs; implausible times do not count | reading-tables.md | `TableSourceTimeTest`, `SourceTimeTest`, `test_running_job.py`, `test_spark.py` |
| A healthy status means that every slice is read | sources.md | Random: `ReadingCheck`. Simulated: `HealthChecker` |
| An idle job delays no record | configuration.md | `IdleEpochTest`. Random, with `idle_epoch_interval` set: no record is lost, but the delay is unchecked. |
| A pool's placement costs no promise, and lost writers are replaced | pools.md | Random: `chaos-pool`. Simulated. Balance and writer counts: `PoolPlannerTest`, `PoolTest` |
| Each line of a file is saved once, or the job stops | sources.md | Random for appends: `chaos-jsonl`. Copies, links and replacement: `JsonlSourceTest` |
| A truncated Kafka partition stops the job | sources.md | `KafkaReplicationTest` |
| Avro, Protobuf, `add_column` and `job update` lose no record | formats.md | `KafkaFormatsIT`, `AddColumnIT` |
| An upgrade, at once or process by process, keeps P1 to P8 | coordinator-cluster.md | `UpgradeIT`, with the outside check. A downgrade, and mixed releases under random faults, are unchecked. |
| The catalog's storage settings and proxies are obeyed; no secret is logged | storage.md, security.md | `CatalogStorageSettingsTest`, `HttpProxiesTest`, `SecretsTest`, `LauncherIT` |

For release 0.3.0, a fourth checker, who wrote no product code, added these. The last column is the same check on release 0.2.0.

| Promise | Check | Release 0.2.0 |
|---|---|---|
| P9: no job or slice delays another | `IsolationCheck` in `noisy-neighbor` and `wide-bucketed` | All jobs stop at the key `event_time_hour`; 23,712 of 160,005 wide events are saved in 25 s |
| P10: status names a wait | `ReadingCheck`, on a status and a scrape every second | Both of those report healthy |
| Everything that had reached the source by the saved-through time is saved, and the source time is not later | `SavedThroughCheck`, against end offsets that the harness reads itself | It has no such time |
| Wrong clocks, a backlog or an added topic complete no hour early; the table's times are the jobs' minimum | `SourceTimeCheck` in `chaos-completeness` | The source time is 26 minutes past an unsaved event |
| A replayed dead letter is one row, through killed and concurrent commands | `ContentCheck`, with the fault `replay` | Not decidable, because of the next row |
| A new key's value is in its own column, and no other column changes | `RowVerifier`, with the schema of each snapshot | The column `slice` is no longer an `int` |
| `job update` and changes of Raft membership cost no promise | The faults `job_update`, `add_topic` and `membership_change` | Too few in the run to tell |

- P9 limits an event's age and not the time between saves, because a job that is cut to 432 rows an epoch never stalls.
- A check of replays needs to know which events are dead letters. So the harness adds a key's column only after the writers'
  histories show all events with that key as saved.
- `wide-bucketed` first passed on release 0.2.0, with sparse and then with full `long` columns. It fails with full string columns and one coordinator.
- P10 first allowed 15 s. At 10 s, `upgrade` (seed 61004) failed: a new owner of a job without a saved-through time reported it healthy. The product was fixed.
- With MinIO, the simulated catalog now writes each metadata file there before it applies the commit.

Also not checked from outside under random faults: the application source; Kafka's retention, transactions and new
partitions; partition changes, tags and rollbacks by other clients; the JDBC catalog; Avro and Protobuf; the refusals
and limits of security.md; a dead letter's `epoch` column; and any bound on memory below the
heap limit.

## What a snapshot holds

| Option | Why not, or why |
|---|---|
| Scan each snapshot in full | Quadratic: 600 snapshots of 10 million rows on average. Not built. |
| Trust the files that a snapshot says it adds | Blind to a manifest merge or a compaction that drops or repeats a file. Not built. |
| A count and a sum of hashes per job | Small and additive, but cannot name the record that is wrong. Not built. |
| **Signed counts of offset ranges** | Chosen. Additive, so a snapshot is its parent plus the live files gained minus those lost, and shards of files add up. Exact, so a violation names slice and offsets. |

Each file is read when it first becomes live, and again by the final scan if it still is, since a later deletion would
otherwise go unseen. Reading while the load runs took about one core, so latency scenarios only note the snapshots
during the run and read their files afterwards; fault scenarios read at once.

Reading is the slow part: 45 s for 5 million rows on 8 cores. In a profile, 17% of the readers' samples were Hadoop
parsing its default XML once per file, which an empty `core-default.xml` now hides; the rest is Iceberg's generic reader
on small files. The gain in wall time was not measured on a quiet machine.

## Using all cores, and many machines

After ten minutes of `fleet-small`, the checker of release 0.2.0 needed about 17 more: it read one snapshot at a time. On 910 machines its shards had not finished
after 6 minutes, because each read every manifest list and every small manifest.

Half of `fleet-small` (30 jobs, 250,000 events/s) on one 8-core machine, one run each; each row adds to the one above. The last row's cluster was a later build. Checking the histories takes another 30 s.

| Scan | Rows | Seconds | Per million rows |
|---|---|---|---|
| 128 snapshots at a time | 100 million | 185 | 1.85 |
| Manifests are read ahead on threads of their own, row counts are summed in parallel and sorted as arrays, and the final scan decodes a file again only if its bytes, entry or schema have changed | 132 million, when the disk became full | 158 | 1.20 |
| The row groups of a large file are read in parallel; the scan above had ended with two cores busy | 100 million | 123 | 1.23 |

The last change gained nothing measurable on 8 cores; it is kept for larger machines, where the largest file would set the time, and was not measured on one. In a run
of 90 s the second gained nothing either (13.2 and 13.4 s). On a run of 4 million sorted rows, the outputs before and after the second change are identical.

| Option for many shards | Outcome |
|---|---|
| A range of snapshots for each shard | Not built. It must read every file twice, to add and to subtract its rows. |
| Each manifest belongs to one shard | Not built. A file would be read again whenever its manifest is rewritten, and one manifest can have most rows. |
| **`list-files` reads each manifest once, and assigns files by their rows** | Chosen. For those 4 million rows and 910 shards it took 44 CPU seconds, and a shard then took 9 instead of 21, with the JVM's start. |

## Which round made an epoch

Several rounds can report one epoch, and P5 concerns the one that was committed. The first version took the round with
the highest term and number. That is wrong once all coordinators are restored from old disks, because terms then repeat.
Arrival order is wrong when a paused writer receives a very late `Align`. The checker now takes the round whose writers
were told "saved", or else the last complete one. A wrong choice would give a false alarm and never a pass, since the
rows must match the chosen ranges.

## Partitions on one machine

Packet filters need privileges, so each listening port gets a TCP proxy. All writers learn the same coordinator address,
so the proxy finds the process behind a connection through `/proc`. A partition holds bytes and delivers them when it
heals, as TCP does, which also produces very late messages.

## Review of two changed tests

**The allowance for clock skew, raised from 100 to 200 ms after 48 reports of P8.** The test was wrong: it assumed a bound
that the machines, 153 and 170 ms apart, did not meet. But the replacement was not as strict. A round of 373 writers takes
87 ms, so a whole late `Join` fits into the allowance. For P1, suppose that a coordinator said "saved" when it first sent an
epoch's request. In the history of seed 1007 below, that is detected in this many of 802 epochs:

| Allowance | 11 ms | 100 ms | 200 ms |
|---|---|---|---|
| Epochs | 796 | 274 | 103 |

So the results with 200 ms say little about order, and are no longer cited. The checks that need no clock (rows, offsets,
owners, gaps) were unaffected. Now each history is corrected by its machine's measured offset (`--clock-offsets`), and the
allowance is only the error of that measurement: half the round trip plus the drift, which was about 8 ms in five minutes.
Inferring the offsets from the histories was rejected, because a constant error of the product would pass for an offset.

**`soak-short-epochs`, from 20 ms epochs for 40 minutes to 10 ms epochs in chains of 8 for 25.** It injects no fault, and
no failure prompted the change. The old scenario was wrong in its own terms: at the 28 epochs a second that it reached, it
ends at 66,000. The new one is stricter for whatever grows with epochs (snapshots, expiry, the ledger, the Raft log), and
runs the same checks. But it uses an option that is off by default, and makes no more catalog calls. Its
result therefore stands for 100,000 epochs in chains, not for 100,000 calls: two runs had 116,259 and 122,480 epochs in 61,201
and 71,740 commits, about as many commits as the old scenario would have made.

A third change was reviewed and accepted: the rollback test in `OperationsIT` now retains its target snapshot, which on a slow
machine had expired before the fault could be injected. Its assertions are unchanged.

## Findings

| Run | Finding | Outcome |
|---|---|---|
| `chaos-maintenance`, seed 16 | P6. All three coordinators restarted from disks 1.6 s old. After epoch 66 had been reported saved, writers were aligned at epoch 66, in four rounds, until the committer had read the table. No row was lost or doubled, but a source may have discarded those records. | Fixed: the first `Align` of a term waits for a read of the table. Seed 16 then passed. `restore-from-backup` aims at this: three violations in three restores before the fix, none after. Its first version passed on the faulty code, because a writer that remembers a later saved epoch rejects such an `Align`; it now wipes the writers too. |
| `chaos-kafka`, seed 30; `steady-kafka` | P5. A Kafka job committed empty epochs before it knew its partitions. | The check was relaxed for 20 minutes. Then the product was fixed, and the strict check restored. |
| `chaos-kafka`, seed 30 | An outside committer twice lost five conflicts in a row on the shared table. In `chaos-maintenance` seeds 10 to 18, 60 of 68 appends were acknowledged within five attempts, and the other eight ended in an error other than a conflict. | Not a promise. Tables that a job creates allow other engines 20 retries. |
| `chaos-maintenance`, seed 1001; `chaos-combined`, seed 1002 | No violation, but the logs showed it: a coordinator that was restored from a copy of its files, made before its first Raft snapshot, lacked the empty snapshot directory. It logged 100 errors a second and failed every snapshot, so its log could not be purged. | Fixed: the node creates the directory (`RestartTest`). |
| `reconnect-storm` with 3 s of delay each way for 45 s | Rounds completed with part of the writers, and only one epoch was saved until the delay ended. | Correct, but with almost no progress at a 6 s round trip. |

The harness had faults of its own. It chose ports inside one machine's ephemeral range, so that a restarted coordinator
could not bind; it now reads the range. The parts for several machines compared "saved" with a catalog history that had
been read earlier; the check now stops where that history ends.

## Counts

Random faults on real processes on one heavily loaded 32-core machine, at 6,000 events/s. A fault counts once it has
begun and been undone; a short store fault may have met no request.

| Code | Runs | Faults | Events | Violations |
|---|---|---|---|---|
| Before the two fixes | `chaos` seed 2; `chaos-maintenance` 3 and 10 to 18; `chaos-kafka` 30, twice | 1,263 of all 27 types | 10.1 million | The two above. No job was stuck. |
| Just after them | `chaos` seed 20; `chaos-maintenance` 16; `chaos-kafka` 30 | 245 | 1.9 million | None |
| 739036d, fresh seeds | `chaos` 201, 202; `chaos-maintenance` 205 to 207; `chaos-kafka` 203, 204, 208 | 884 of all 27 types | 6.7 million | None |

The last eight runs used `--duration 140s --set mean_interval=1200ms`. At that rate faults overlap most of the time, so
their stalls are not the cost of one fault. The longest, 36 s in seed 205, spans more than 30 faults, among them several
restarts of coordinators. None of their 50 outside appends lost five conflicts.

At d3bf95a, twelve more seeds (700 to 711) ran for four minutes each on 8-core machines of their own: `chaos`,
`chaos-maintenance` with TLS, and `chaos-kafka` on the simulator's storage. They had 1,371 faults and 17.3 million events,
with no violation and no stuck job.

## The final check of release 0.1.0

| Code | Runs | Faults | Events | Violations |
|---|---|---|---|---|
| During the last changes, one machine | 16, with seeds from 1001 to 1021. Some varied the scenario: one or five coordinators, a table per job, chains of epochs, a serializing catalog, faults of up to 40 s. | 2,001 | 27.1 million | None; the snapshot directory above |
| ba474d8, 11 machines | Rehearsals with seeds 1007 and 1008 | 325 | 2.9 million | None |
| ad1c170, one machine | 19, with the seeds in guarantees.md, which were fixed beforehand | 2,691 | 34.2 million | None |
| ad1c170, 11 machines | Seeds 5100 and 5101 | 420 | 3.8 million | None |
| ad1c170, simulation | 100,000 seeds | | | None |

No run was repeated or left out. The final runs read 8,144 snapshots on one machine, and 919 across machines, where orphan
removal deleted thousands of files under the readers.

Across machines, each machine drew its own kills, pauses and damaged disks from the seed, and a separate schedule added power
losses, partitions and lossy links. The broker was killed and paused but kept its page cache, since a sole replica does not
sync. No other client committed, and no job was paused. A writer's machine was frozen and its history copied before it was
destroyed. Two of the 15 periodic audits could not connect to the simulator, which a fault had stopped; the others passed.

The longest stalls were traced to the faults, because a check of liveness at the end would not see a job that a later fault
happens to free:

| Run | Stall | Cause |
|---|---|---|
| Seed 5100, 11 machines | 62 s | One coordinator's machine was destroyed, and 3 s later another lost its disk. That exceeds what three voters tolerate. The jobs resumed by themselves once the machine was replaced, with no violation. |
| `chaos`, seed 5001 | 161 s for one job, 49 s for the next | About 40 faults of coordinators and two pauses of that job, at a load average of 200 on 32 cores |
| Seed 1007, 11 machines | 30 s | Two restarts of the only Kafka broker, amid restarts of coordinators and of the simulator |

The report's latencies are not valid under such clock offsets, because an epoch's scheduled close is in its coordinator's time.

## The defects of release 0.1.0, before and after

Some fixes had tests that nobody had seen fail. So each case below ran on real processes of both releases, through `cluster up`,
the commands and PyIceberg only. The last column is today's `audit` on the table that 0.1.0 left.

| Steps | 0.1.0 | Fixed | `audit` |
|---|---|---|---|
| A table and its dead-letter table share `write.data.path` | Live files are deleted | All 109 rows and 9 dead letters | Fails |
| Drop and add a column, and send a record at once | Null in 6 of 8 trials | The value in 8 of 8 | Cannot see it |
| Cut the last byte of the head's manifest list | 6 of 106 rows | Waits and names the file; 106 rows after its repair | Fails |
| Replace `main` by a branch whose base has expired | 18 of 66 saved rows, `running` | The job stops | Fails |
| Pause one job of a table until its snapshots expire | No summary has its source time | The table's value stays at that job's | |
| An event dated 2046 | The source time is 2046 | Saved, and not counted | Fails |
| A writer with another store; a staged file emptied during a stall | Saved, and scans fail | Refused; staged again. 200 of 200 rows | Fails in both |
| Copy and truncate a file; add a hard link | 2,000 rows of 1,000 lines | 1,000 rows | Cannot see it |
| Replace a file, keeping its first line, while its writer is down | 199 lines are skipped | The job stops | Cannot see it |
| Submit a job for an upsert table | Accepted | Refused | Fails |
| Delete the last job with 3 unpublished dead letters | 0 are published | 3 | Fails |
| A quote in a JAAS password; a PostgreSQL URI without `/` | In status, logs and the Raft log; in the log | In none | |
| Read the guard tag | 100 rows | 0 rows | |
| `write.data.path=''` for 4 s; 500 for each removal of snapshots | No commit in 25 s | 200 of 200 rows | |

The first attempts at two cases passed on 0.1.0. The schema case failed once the drop and the addition were one commit, and
the branch case once an empty snapshot followed the branch's commit.

| Finding | Outcome |
|---|---|
| A time 16 hours ahead of its slice, but in the past, moved the source time for good if it was the last record of its epoch. | Fixed: a jump waits for confirmation across epochs. The same steps then gave the right time. |
| Ten rows that were sent after `write.upsert.enabled` was set were committed before the running job stopped. | A known limit in guarantees.md |
| After the branch case, the job named epochs 1 to 12 as missing, although `main` had the rows of the first. | The same |

## Review of the tests that changed after release 0.1.0

Every changed or deleted test, model, scenario and check was compared with its earlier form.

| Change | As strict? |
|---|---|
| `SimulationTest` ran 1,500 seeds instead of 3,000 | No. The omitted seeds passed; 3,000 were restored. |
| `PendingRewriteTest` became `RewriteVerificationTest` | No: nothing tested that an old rewrite is verified again. A test and a mutation were added. |
| The simulation's liveness timeout restarted whenever a row was saved; a slice that was being read needed no progress | No. Both exemptions now apply only to seeds with a tiny file budget or log, and a writer that its group starved was fixed. |
| The simulation never combines stale loads with restored coordinator state, and exempts three cases of deletion | New faults and checks, so none was weakened. But these are limits of the product and not errors of the test; guarantees.md lists them. |
| `KafkaReplicationTest` uses a fresh consumer | Stricter: no mirrored offset helps the successor. |
| A copied JSON Lines file adds no slice; the test of new files gives them different content | Yes. The old assertion was the defect. |
| `rebuiltRequestDoesNotRepeatTheCheck` was removed | Yes. It asserted the defect, and its replacement truncates each kind of file. |
| `deadLettersOfAnOutdatedSchemaAreNotPrepared` was removed; `keepsExternalAppendsAndSchemaAndSpecChanges` changes the schema earlier | Yes. No epoch of an outdated schema is committed now, which `requestWithEpochsIsRefusedAfterASchemaChange` and each simulated epoch check. |
| The test of round ids restores 12 times instead of 4 | Stricter |
| A slow writer with a backlog encodes slowly, instead of being cut off from storage | Yes. The old fault must now exclude it, which a new test asserts. |
| `RecoveryIT` edits its source without changing the CRC | Yes. A row that is read again still differs. |
| `AdmissionQueueTest` was removed with its class | Yes: `StagingMemoryTest`, and a healthy job beside 60 failing ones in `BoundedHeapTest` |
| Mutations accept more messages, or name a scripted test; `calls.pml` lost `UNORDERED_LOADS` | Yes. All 16 earlier mutations of the simulation are still caught. The model's has no counterexample once an adoption waits for its own fence. |
| The checker skips snapshots beside `main`, and the empty guard | Yes. A guard with rows, or at the head, is checked. |
| The checker's storage key is exempt from faults | Yes. It reads the stored bytes, and no product process has that key. |
| The checker accepts delete files | Yes. It refuses any that its own client did not write, and `TableReaderTest` shows that it sees a row return. |

## Runs after these changes

All ran on one shared 32-core machine; the `chaos` scenarios from seed 8811 on for 150 s.

| Seed | Scenario | Added | Faults | Longest stall | Violations |
|---|---|---|---|---|---|
| 8801 | `chaos-maintenance`, 120 s, before the last fixes | A pool, a compactor, `sort_by`, idle epochs | 49 | 6 s | None |
| 8802 | `chaos-backfill`, 100 s, likewise | | 40 | 6 s | None |
| 8810 | `demo` | | 3 | 2 s | None |
| 8811 | `chaos-kafka` | | 72 | 8 s | `audit` failed; see below |
| 8812 | `chaos-combined` | A compactor, `sort_by` | 78 | 12 s | None |
| 8813 | `chaos-jsonl` | Idle epochs | 76 | 15 s | None |
| 8814 | `chaos-maintenance` | A table per job, `sort_by` | 92 | 10 s | None |
| 8815 | `chaos-backfill` | Two compactors | 66 | 10 s | None |
| 8816 | `chaos-pool` | A compactor, `sort_by`, idle epochs, source time | 74 | 7 s | None |
| 8817 | `deletes` | | 56 | 2 s | None |
| 8818 | `chaos` | Five coordinators, a table per job, chains of 4 epochs | 77 | 12 s | None |
| 8819 | `rolling-upgrade` from 0.1.0 | | 6 | 2 s | None |
| 8820 | `chaos-kafka`, with the corrected setup | | 83 | 18 s | None |

In seed 8811, P1 to P8 held, but `audit` found no current `metadata.json`. It was right: the simulator's catalog writes that
file to its own store, also when the table is on MinIO, and earlier audits had not looked for it. For release 0.2.0 the harness
stopped the coordinators and stored that file before the audit, so that check of the one file proved nothing.
With that setup, seed 8811 had 71 faults and no violation.

The two longest stalls each span about ten overlapping faults, among them faults of the catalog and of all three coordinators.

## The defects of release 0.2.0, before and after

The tests of these fixes had not been seen to fail, or had run only in the simulation. Each case then ran on real processes of both releases.

| Steps | 0.2.0 | Fixed |
|---|---|---|
| Restore the coordinator's disk, and serve the table as it was at the backup | The writer resumes at epoch 2, after epoch 3 was saved | It waits, and resumes at 4 |
| Submit gzip jobs while two of three coordinators have the previous release; replace the writer | Their jobs stop: "was replaced" | All continue |
| A writer of the previous release joins a job with a new key | The record is a dead letter | The writer is refused and named; the row is saved after its upgrade |
| `job delete --retire` while the committer is cut off with prepared epochs | They are committed, and the table's source time stops | It advances |
| 30 new files a second for 30 s, with PUTs of 100 ms | 227 rounds, and none of the rows | 32 rounds, and 844 of 900 rows |
| One of three writers of a process blocks in its log's recovery | No row in 70 s | 6.7 s |
| An Avro equality delete on a `fixed[2]` key, by Iceberg's writer or as specified | Compaction fails | The rows are purged |
| A `decimal(64,8)` zero; a `big-decimal`; the enum value `010`; 123456790 for a `float` | `0E-8`; its encoding; `8`; 123456792 | `0.00000000`; `1.23`; its name; a dead letter |
| Add a column to a table with a name mapping; rename the `event_time_column` | The mapping lacks it; the job stops | It has it; the job continues |
| Resubmit with a narrower `pattern`; give a pool's job a text file | No new file is found; it is read | It is found; the job stops |

Pausing the committer's process did not reproduce the fourth case; closing its Raft connections did. The same runs found that today's
`job submit` did not refuse a new key if the coordinator had release 0.2.0.

## An earlier check of release 0.3.0

Each run had an 8-core machine, at the commit "Test the expiry of a member limit". `demo` passed too.

| Seed | Scenario | Faults | Longest stall | Violations |
|---|---|---|---|---|
| 52701 | `chaos` | 98 | 10 s | None |
| 52702 | `chaos-maintenance` | 132 | 10 s | None |
| 52703 | `chaos-jsonl` | 120 | 18 s | None |
| 52704 | `chaos-kafka` | 102 | 23 s | None |
| 52705 | `chaos-combined` | 85 | 19 s | None |
| 52706 | `chaos-combined`, five coordinators | 121 | 61 s | None |
| 52707 | `chaos-completeness` | 109 | 15 s | None |
| 52708 | `chaos-completeness` | 111 | 19 s | None |
| 52709 | `chaos-pool` | 109 | 17 s | None |
| 52710 | `chaos-backfill` | 101 | 13 s | None |
| 52711 | `chaos-mixed-staging` | 94 | 12 s | None |
| 52712 | `noisy-neighbor`; the p99 ratio is 1.04 | 3 | | None |
| 52713 | `wide-bucketed` | 0 | 1 s | One of P9 |
| 52714 | `deletes` | 56 | 2 s | None |
| 52715 | `restore-from-backup` | 9 | 13 s | None |
| 52716 | `upgrade` | 3 | 15 s | None |
| 52717 | `rolling-upgrade` | 6 | 2 s | None |

In seed 52713, the job's own backlog of 120,000 rows of 100 columns was saved 12.5 s after the first alignment, and `max_event_age`
is 10 s. No slice starved: after epoch 4, each of the 24 had saved 3,589 to 5,247 records. The limit was not raised, so this scenario
fails in some runs; of two earlier ones, one took 12.2 s and one passed.

The stall of seed 52706 spans 45 faults. Three of the five coordinators were down twice, and there was no quorum for 15 s and
10 s, until they had restarted and passed their vote gates. Between those periods the catalog, the storage and two writers failed.

Two later runs of `chaos-completeness`, seeds 52801 and 52802, were at the commit "Count the event times of records whose epoch
closes after the idle timeout". They lasted 90 s each, with 82 faults and 1.67 million events in all, and found no violation.

## The final check of release 0.3.0

Each run had an 8-core machine, at the commit "Verify a rewrite's manifest of removed files in the simulation too". **Three of the 20 runs
failed, each on a limit of 10 s.** None lost, duplicated or misplaced a row. `demo` passed. The limit of P10 was 15 s in the earlier check.

| Seed | Scenario | Faults | Longest stall | Violations |
|---|---|---|---|---|
| 63001 | `chaos` | 105 | 10 s | None |
| 63002 | `chaos-maintenance` | 109 | 7 s | None |
| 63003 | `chaos-jsonl` | 113 | 9 s | None |
| 63004 | `chaos-kafka` | 112 | 57 s | None |
| 63005 | `chaos-combined` | 119 | 36 s | None |
| 63006 | `chaos-completeness` | 101 | 21 s | Seven of P10 |
| 63007 | `chaos-completeness`, 20 jobs | 66 | 12 s | None |
| 63008 | `chaos-pool` | 95 | 11 s | None |
| 63009 | `chaos-backfill` | 110 | 17 s | None |
| 63010 | `chaos-mixed-staging` | 114 | 9 s | None |
| 63011 | `chaos-real` | 88 | 21 s | None |
| 63012 | `chaos-real`, on a pool | 64 | 13 s | None |
| 63013 | `noisy-neighbor`; the p99 ratio is 1.07 | 3 | 2 s | Two of P9 |
| 63014 | `wide-bucketed` | 0 | 2 s | Two of P9 |
| 63015 | `deletes` | 56 | 2 s | None |
| 63016 | `restore-from-backup` | 9 | 13 s | None |
| 63017 | `upgrade` | 3 | 17 s | None |
| 63018 | `rolling-upgrade` | 6 | 3 s | None |
| 63019 | `chaos-combined`, five coordinators | 90 | 12 s | None |

The two failures of P9 are not fixed, and no limit was raised.

- **Seed 63006.** Three new Kafka jobs with a backlog showed a healthy status until 10.6 to 11.1 s after their first alignment. About 4 s later,
  status said "12 s behind its source". The first job got its slices 2.3 s after that alignment, and the source lag counted from then.
  Status now also names a delay if a term has no saved-through time after 10 s. The rest of the run had no violation.
- **Seed 63013.** Records of the noisy job waited up to 11.6 s during its own backfill over 2,160 partitions. Its one writer took 5.8, 1.7 and 3.2 s
  to report three consecutive epochs. The other jobs had no violation.
- **Seed 63014.** The job's backlog waited up to 13.1 s. Five more seeds, 63101 to 63105, were run to measure how often: three failed, with
  13.0, 10.5 and 10.3 s. On the same machines, a build from before the [changes for backlogs](backlogs.md) failed four, with 21.3, 10.8, 10.7 and 12.9 s.

After that fix, ten runs with 1,168 faults and 12.4 million events found no violation: `chaos-completeness` with the seeds 63006 and 64001 to 64003,
`demo`, and with 64005 to 64009 `chaos`, `chaos-kafka`, `chaos-jsonl`, `chaos-combined` and `rolling-upgrade`. Seed 63006 started faster that time, so only the unit
test shows the fix. In seed 64008, a pause that the harness could not confirm left one job paused, for a stall of 112 s.

The stall of seed 63004 spans 24 faults. In it, all coordinators were terminated twice, had full disks, and lost their disks.

An hour earlier, at the commit "Join inline row groups without decoding them", 11 runs with the seeds 62001 to 62011 found no violation. They
included `noisy-neighbor` and two runs of `wide-bucketed`, but not `chaos-completeness`.
