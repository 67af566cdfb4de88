# Letting another client's commit land

## Problem

A billing correction from Spark has to land, on the shared table too. The first evidence said that it does: in simulation,
and in the chaos runs, another client needs 1.5 to 2 calls per commit, and the Spark test passed on a small table. Both
clients were quick, though. Real Spark, running `UPDATE` against 60 jobs on one table, landed nothing.

Its manifest lists showed why. Each attempt validates every snapshot since the statement began, and loses if `main` moves
meanwhile. Once an attempt is slower than our commits, each takes longer than the last: one statement's attempts were 6 s
apart at first, 21 s at the tenth and 140 s at the nineteenth, with a retention long enough to let it go on.

## Options

| Option | Result |
|---|---|
| More retries (`commit.retry.num-retries=20`) | Kept, and now added to existing tables too. It helps quick clients only. |
| A longer retention, and no compaction | Removes the validation errors, but the statement above had not landed after 811 s |
| Pausing every job by hand | Lands anything, but needs an operator and stops ingestion for the whole statement. It stays for long corrections. |
| A regular gap between commits | Not built. Attempts took over 1.4 s, so the gap would decide the freshness p99 of every table, corrected or not. |
| **A pause when a client is seen to lose** | Chosen |

A catalog does not report a lost commit, but Iceberg's Java library leaves one manifest list per attempt in the metadata
directory until it is done (`SnapshotProducer.manifestListPath`). Ours are in a subdirectory, so one LIST a second finds
them. The pause only delays calls, which no promise depends on, so the spin models are unchanged; the simulation requests
pauses at random. A client that does not retry, or names its lists differently, gets no pause.

## Measurements

`bench shared-table` and `shared-table-serialized` with one writer per job and 3,000 events/s, so the commit rate is the full
one. Spark 4 with two cores ran one `UPDATE` of about 60 rows after another for 240 s, alternating between copy-on-write and
merge-on-read. One run per store mode, pooled; the machine was overloaded, which slows Spark's attempts. Every row of the
statements that landed was read back.

| Rows | Without the pause | With it | Why the others failed, with it |
|---|---|---|---|
| 200 s old, default settings | 0 of 3 landed; they failed after 70 to 82 s | 8 of 9, in 12 to 22 s | Compaction replaced a file |
| 15 s old, default settings | 0 of 4 | 2 of 9 | The same |
| 5 s old, compaction off, retention of an hour | None before the run ended | 10 of 17 | Matching rows were still arriving, so serializable isolation refused it |

With the pause no statement ran out of attempts or history. Its cost is a stall of every job on the table while the last
attempts run; the limits that the committer chose were 7 to 26 s. A pause from the second attempt would start sooner, but
would also stall ingestion for quick clients, which lose their first attempt about every other time. It was not measured.
