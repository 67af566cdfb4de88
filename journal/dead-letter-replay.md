# Replaying dead letters exactly once

A new field turned every record into a dead letter, and nothing could save those afterwards. The options were compared by
reading; only the last was built.

| Option | Assessment |
|---|---|
| Append the rows, then delete them from the dead-letter table | Two tables have no common commit, so a crash between the two repeats rows |
| A job whose source is the dead-letter table | One offset per slice cannot pass a record that fits and stay before one that does not |
| A new slice of the job, read from a file of the selected records | Exact, and inside the ledger. But the file is a copy that an erasure misses, every source must tolerate the slice, and it holds back the source time until it is idle. |
| **One commit with the rows and a pointer to the replayed offsets** | Chosen. It needs no writer, and reuses the writers' stager, so both agree on what fits. |

## The command as an outside client

In 0.2.0 the command committed by itself, with Iceberg's library. It trusted its reads and the catalog's reply, and keyed the offsets by
job name alone. So it could drop the table's rows, report rows that were not saved, and double them after the table was recreated.
It now uploads a batch and submits a [table request](table-requests.md).

## Which replays count

An operator accepts a rollback by removing the lineage, which was the only lasting record of it. A second property keeps the rollbacks that
the ancestry proves. The lineage's guess from file sequence numbers is not recorded there: if it were wrong, rows would double.

## Which dead letters belong to the job

Their rows name a job and an epoch, and both repeat after a recreation or a restore.

| Option | Assessment |
|---|---|
| Add the job's UUID and round to the dead-letter table | A migration of users' tables, and existing rows need another rule anyway |
| Delete the superseded rows | They may be the only copy of their records. |
| **Record the range of superseded epochs, and check only those against the ledger** | Chosen. An ordinary table pays one scan of two columns. Once an epoch's staged files are gone only its count is known, so the command refuses an epoch with more rows. |

## Files of a killed replay, and cherry-picks

A batch's files were named by its number, and so were deleted only once a later replay had committed that number. They hold users' rows.
They now carry a lease, like the outputs of a rewrite, which the existing commits revoke. A timeout alone was rejected, because a queued request
could commit after it. If a revocation overtakes a running replay, the command stages that batch again.

A review doubled rows with a rollback, an insert, and a cherry-pick of the replay's snapshot. The copy keeps none of our summary, only
`source-snapshot-id`. So a batch records its snapshot's id, and our next commit records the cherry-pick before it can expire.
