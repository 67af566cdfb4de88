# A record that uses a new column

## Problem

Writers receive the table's schema with a round, and the committer sees a new schema only at its next table load. A record
that used a column added in between became a dead letter, or stopped a job with `on_bad_record: fail`. The manual told
users to wait for the round. `OperationsIT` adds a column and sends ten such records at once, three times; before the
change, the second ten were missing from the table.

## Options

| Option | Outcome |
|---|---|
| Load the table more often | Not built: it narrows the window, and cannot close it. |
| The writer loads the table when it finds an unknown field | Not built: writers have no catalog credentials, and one bad producer would cause 400 loads per epoch. |
| The committer discards a prepared epoch that has dead letters and an old schema | Not built: a request with that epoch may be in flight, so it needs a fence commit. |
| The job's coordinator loads the table before it prepares an epoch with dead letters, or stops the job | Chosen. The load starts after the record was read, so it shows every column that was added before the record. |

If the schema has changed, the coordinator only waits: the committer records the new layout within 2 s, and the round that
follows stages the records again. A request to stop the job waits at most 10 s, so that a catalog outage cannot hide a
source failure.

## Cost

An epoch without dead letters costs nothing, and one with them costs one table load. With 25 writers and 1% bad records,
so that every epoch has some, one run of 60 s each, side by side at a load average of 75:

| | Overhead p50 (ms) | Freshness p50 / p99 (ms) |
|---|---|---|
| Without the load | 85 | 806 / 1,486 |
| With it | 93 | 805 / 1,494 |

The simulator adds no latency to loads. A real catalog adds that of one load to each such epoch, and jobs that share a table
each make their own.
