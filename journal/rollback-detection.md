# Detecting a rollback after expiry

## Problem

An Iceberg rollback leaves table properties alone, so a watermark can name an epoch that `main` lacks. The obvious test walks
from the head to the watermark's snapshot. Our own expiry breaks that walk within two minutes for an idle job.

## Options

| Option | Outcome |
|---|---|
| A tag on each watermark's snapshot | Keeps the snapshot but not the path to it, and needs a ref update for each job in each request. |
| Every job's epoch in every summary | Exact, but every snapshot of a shared table grows with all jobs that ever wrote to it. |
| A "rolled back" mark in the watermark, set by the next commit | Cannot be undone by setting `main` back to the watermark's snapshot. |
| **A list of forks** | Chosen. |

Sequence numbers order all snapshots, and each of ours descends from our previous one unless a rollback came between. The
property `epochsink.lineage` lists only those exceptions, so it is normally empty. The ancestry of any two of our snapshots
follows from their sequence numbers, whether or not they still exist.

That leaves finding our latest ancestor of the head. If another client has committed and then expired the path, the live files
decide: the data sequence number of our newest files survives manifest merges, and a compacted file has that of the snapshot
which was compacted. With no such evidence the job stops, because the table then does lack saved rows. Two cases are decided
wrongly, and both need the path to be expired while no committer runs: a deliberate delete of the newest files counts as a
rollback, and a rollback that is followed by an append and a compaction does not.
