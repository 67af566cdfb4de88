# The outside check

The checker must prove "exactly once, and never part of an epoch" for every snapshot of a run with 20 million rows and
240,000 files, while compaction replaces those files and expiry removes the snapshots. It must also split over machines.
It was written from the promises, the protocol's comments and the commands' documented behaviour, by an author who wrote
no product code.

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

## Findings

| Run | Finding | Outcome |
|---|---|---|
| `chaos-maintenance`, seed 16 | P6. All three coordinators restarted from disks 1.6 s old. After epoch 66 had been reported saved, writers were aligned at epoch 66, in four rounds, until the committer had read the table. No row was lost or doubled, but a source may have discarded those records. | Fixed: the first `Align` of a term waits for a read of the table. Seed 16 then passed. `restore-from-backup` aims at this: three violations in three restores before the fix, none after. Its first version passed on the faulty code, because a writer that remembers a later saved epoch rejects such an `Align`; it now wipes the writers too. |
| `chaos-kafka`, seed 30; `steady-kafka` | P5. A Kafka job committed empty epochs before it knew its partitions. | The check was relaxed for 20 minutes. Then the product was fixed, and the strict check restored. |
| `chaos-kafka`, seed 30 | An outside committer twice lost five conflicts in a row on the shared table. In `chaos-maintenance` seeds 10 to 18, 60 of 68 appends were acknowledged within five attempts, and the other eight ended in an error other than a conflict. | Not a promise. Tables that a job creates allow other engines 20 retries. |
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
