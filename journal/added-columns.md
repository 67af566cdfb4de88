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
| The job's coordinator loads the table before it prepares an epoch with dead letters, or stops the job | Chosen first. The load starts after the record was read, so it shows every column that was added before the record. |

If the schema has changed, the coordinator only waits: the committer records the new layout within 2 s, and the round that
follows stages the records again. A request to stop the job waits at most 10 s, so that a catalog outage cannot hide a
source failure.

## Second design: the commit asserts the schema

The load above ran only for epochs with dead letters (8 ms of overhead each, without load latency). It missed changes after
which a record still fits the old schema: a dropped and re-added column gave null, a renamed one took the value of its
successor, and a `float` that was widened to `double` lost digits.

| Option | Outcome |
|---|---|
| A load for every epoch, beside the manifest upload | Not built: 60 loads a second of up to 1 MB on a shared table, and its tail is on the path to saved. |
| One load per node and table, shared by its jobs | Not built: it must start after each job's last cut, so little is shared. |
| `assert-current-schema-id` in each request with epochs | Chosen. The catalog checks it atomically with the commit, so a steady job pays nothing. |

A schema change is now recorded only by an adoption, which fences the table and discards prepared epochs. So every prepared
epoch has the schema of the job's layout, and no stored format needs a schema id. The price is one refused call and one
fence per change, and the load for dead letters is gone. The load before a job stops on a bad record remains.

The simulation compares each saved record's schema with the one at its arrival. `SchemaChangeTest` failed before the change.
