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

## Third design: other jobs keep their round

With 300 records that each had a new key, the table gained one column a second. Each change discarded every job's prepared epoch,
so the other jobs saved nothing for over 2 minutes.

| Measure | Effect |
|---|---|
| One request holds an epoch's new fields, and one change those of all waiting jobs | The 300 keys take one change. |
| The next change waits until each job that was saving epochs has saved another | In `SchemaChangeTest`, another job saves an epoch for each change. A first version waited for two of that job's intervals, so a job with epochs of 10 minutes held every change; the wait is now at most 10 s. |
| Reports list the keys that matched no column, and an epoch without an added name is committed as it is | A job keeps its round through 60 added columns in 30 s. |

With five new keys a second on real processes, the other job stayed current, but the job itself saved no row for 40 s: each round
found a newer key. So the first epoch of a round now ends a slice before a record that needs a change, unless that record is its first.
The job had then saved 188 of 201 rows when the load ended.

An epoch with a dead letter counts as having every key, because decoding stops at a record's first error. A job that has a dead letter
in most epochs therefore still pays one round for each change.

## The interoperability test under load

`test_follows_an_added_column_and_a_changed_partition_spec` failed on a loaded machine. The first guess was that compaction had
replaced the files of the old partition spec, but the test passed with a pause of 45 s, and with three copies on one core. Six copies on
one core all failed, because `job status` did not finish within its default timeout of 5 s. The test called it to wait for a
round, which no user needs to do. It now sends its record as soon as the schema change has returned.
