# A commit log for streams and time travel

## Problem

With 12 jobs a table kept three minutes of consecutive snapshots. Spark and Flink streams that were down for 12 minutes could not resume, a new
Spark stream silently got 1.3 of 9 million rows, and a query as of six minutes ago failed. A day of snapshots on `main` is 81 MB of metadata, which
every commit rewrites. Spark follows only `main`, so a branch does not help, and other clients can roll back or purge a companion table.

So the states are stored beside the ledger, and a read-only REST catalog serves them. The decisions:

## Which of two committers' segments counts

| Option | Why not, or why |
|---|---|
| Choose in the replicated log | The endpoint would need the coordinators, and a restored catalog would disagree with the log. It needs a state version. |
| Conditional PUT of a numbered object | Not every S3-compatible store has it, and numbers repeat after a restore of the catalog. |
| Segments that are a pure function of the table | An idle table's last interval must be closed by a clock, so two committers can differ. |
| **A table property, set by a pinned request** | It is the compare-and-swap that epochs already use. A restore moves the table and its log back together. |

It costs 310 bytes of metadata, and one empty commit after a table goes idle. Snapshot ids are random, so a reader's position on an
abandoned branch of the log is never found on another.

## How the committer learns of snapshots that expire within an interval

A shared table keeps 30 to 70 s of snapshots. Holding expiry back until a segment is published would double the metadata, and make it grow
whenever the log fails. Closing segments early would triple their number. Instead the committer remembers the snapshots that it sees, and a new one reads
earlier `metadata.json` files: the version that added a snapshot has its parent. Expiry is unchanged. The price is a gap if a failover meets a catalog that has
deleted those files.

## How files are retained

The first plan had orphan removal read the log: 5 million entries for a day of 60 jobs, four times a day. That is unnecessary. A sweep deletes only
files that were settled and unreferenced at a marker older than the grace period, so every state since that marker is intact. The log therefore goes back
one grace period, orphan removal is unchanged, and erasure takes as long as before. Two things follow:

- The last snapshot must have the table's own files, or an idle table's log would outlive its staged files. So an interval with a rewrite gets a second snapshot.
- That snapshot is an `append` of nothing, not a `replace`. Spark never rests on a `replace`, so a running stream's offset would expire on a quiet table.

## How a reader is made to fail

A *barrier* is an append whose manifest list does not exist. It stands before a gap, a rollback and an overwrite, and in place of the expired prefix.
One mechanism serves Spark's streams and ranges, Flink, and queries by time, and states before a rollback stay readable. An HTTP error for the whole table was
the alternative; it would also stop streams that are past the cause.

Wrong guesses:

- The barrier's location was first in the log's directory. Spark then printed only `Status Code: 404`, because Iceberg's S3 client omits the key. A location without a scheme is printed by every client.
- Two snapshots of one interval had one timestamp. `oldestAncestorAfter` returns the newest exact match, so a stream from that very time would have skipped the interval. Timestamps now rise strictly.
- A barrier first had the time from which the state is unknown. A stream from a time inside the gap then started after it. It now has its successor's time, and only its entry in the snapshot log has the earlier one.

## The cost of merging

The committer reads each epoch's manifest once more. Iceberg's reader took 770 to 980 µs of CPU for a manifest of one file, nearly all of it for the
schemas in its header, which is 0.9 cores for 1,000 jobs. Manifests with equal headers are now joined at the level of Avro blocks and opened once: 59 to 73 µs
(3,000 manifests in memory, 75 in a batch, C1 only, four alternating runs). The GET of each remains.

## A stream with real intervals

Default settings, 60 jobs of 20 events/s, table-sim, and Spark with two threads, on a machine with a load of 60 to 200; one run. The stream was down for 22 minutes, and then had exactly the
table's 1,815,810 rows. Finding the end offset of that backlog, about 83,000 staged files, took 6.9 s, and the batch 1,470 s. A day has 60 times as many files, so it cannot be planned in 30 s. A stream that is far
behind would need compacted files.

## Not done

The simulation does not model the log. It adds no step to the commit protocol, only a property to requests; `CommitLogTest` covers the deposed committer on real requests.
