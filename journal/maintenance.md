# Maintenance that does not slow commits

## Problem

The fleet adds 24,000 files a second to one table, whose committer must stay idle enough to commit every second. A call takes
300 ms at the median and 2 s at p99, and a shared table has no gap between calls.

## The unit of a rewrite is a manifest

Iceberg's `RewriteFiles` searches the manifests for its inputs on each attempt, which is work for each file on the committer.
A task here replaces whole manifests. Manifests are immutable, and whoever removes a file replaces its manifest, so "all inputs
are live" is a set lookup in the manifest list. The same test makes a rewrite apply at most once, through lost replies and
failovers, with no stored state. Manifest merging is the same task without compaction.

I first meant to omit the DELETED entries of the inputs. Other clients' validation looks for exactly those, so a position delete
against a compacted file would have succeeded and deleted nothing. They go into a separate manifest, which the next snapshot drops.

At first deletes were never applied, only avoided; [compaction-levels.md](compaction-levels.md) replaced that. Applying position deletes would need a general Parquet reader, and
Iceberg's needs Hadoop. The cost is that a delete file with wide path bounds leaves the older files of its partition uncompacted.

## How a rewrite is committed

| Option | Calls | Outcome |
|---|---|---|
| Inside the epoch's `append` snapshot | 0 | Wrong: other clients do not look for removed files in an `append`. |
| Its own request | 1 for each batch | It delays or defeats the epoch on the same base. Built, and used as the fallback: `epochsink.rewrite.chain-snapshots=false`. |
| **A `replace` snapshot before the epoch's, in one request** | 0 | Chosen. |

In five minutes of `soak` without hedging, 302 epochs and 30 rewrite snapshots took 304 requests. The fallback's effect on
freshness was not measured.

## Reading files back, or compacting from writers' logs

Only reading back was built; [compaction-data-plane.md](compaction-data-plane.md) has its cost for each file. For one job:

| | Read back | From logs (arithmetic) |
|---|---|---|
| GETs | 400/s, or $14 a day at $0.0004 for 1,000: 8% of the cost of the PUTs | 40/s, to merge the writers' outputs |
| Extra PUTs | About 0.3/s | 40/s, one for each writer every 10 s: $17 a day at $0.005 for 1,000 |
| Files after the first pass | 1 for each partition | 400 |
| CPU | About 0.11 cores on the coordinator, from thread times over 100 s | Every row is encoded twice in the writers, and still read back |

Logs would save nothing, and would tie compaction to writers' disks and slice ownership.

## Expiry

The number of snapshots is constant, and the sparse history takes its share from it, so the metadata has its final size after 150
commits instead of after 24 hours. With 60 jobs, a byte limit on summaries settles at about 100 snapshots and 560 KB.

## Orphan removal

A durable list of files to delete would hold 2 billion names for the fleet's grace period, and would still miss abandoned files,
which only a listing finds. A marker says the same: what was retained then, and which epochs and bases had passed.
The price is four listings a day of our directories, about 0.4% as many requests as the PUTs. The referenced files are held in a
Bloom filter, whose only error is to keep an orphan for another pass. [table-sequencer.md](table-sequencer.md) has the rate of a pass.

A rewrite's outputs have no epoch, and a deposed committer could commit them at any time. So their names carry a lease in sequence
numbers, which the request's pinned base enforces. A lease in time would depend on clocks.
[file-ownership.md](file-ownership.md) has the revocation of leases, and what a marker holds since 0.3.0.

## Results

One coordinator, on a machine of 32 cores with a load average of 30 to 50.

| Run | Result |
|---|---|
| `soak`, 5 min, 400 writers | 2,811 live files at the end, of 120,000 written; 125 KB of metadata; no violation |
| PyIceberg planning a scan of the past 10 minutes, during that run | 0.26 to 0.9 s over 800 to 4,000 files; the row counts equal the snapshot's total |
| `soak-short-epochs`, 200 s, grace period 30 s | 5,535 epochs; metadata 124.3 KB early and 124.7 KB late; overhead p50 52 and 55 ms; no violation |

The coordinator's live heap grew from 39 to 48 MB in that run. A class histogram of a second run attributes the growth to the Raft
log's entries, and none to the table layer.

## A discarded comparison

A repeat of maintenance on against off, four clusters at once on a development machine, gave a freshness p99 of 12 to 52 s with
either setting and no violation. Over 200 threads were runnable, and reading the rows back was slow too, so the machine was
probably short of CPU; that was not confirmed. The same set-up on a dedicated machine gave the figures of docs/performance.md.
