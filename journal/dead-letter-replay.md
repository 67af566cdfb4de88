# Replaying dead letters exactly once

A new field turned every record into a dead letter, and nothing could save those afterwards. The options were compared by
reading; only the last was built.

| Option | Assessment |
|---|---|
| Append the rows, then delete them from the dead-letter table | Two tables have no common commit, so a crash between the two repeats rows |
| A job whose source is the dead-letter table | One offset per slice cannot pass a record that fits and stay before one that does not |
| A new slice of the job, read from a file of the selected records | Exact, and inside the ledger. But the file is a copy that an erasure misses, every source must tolerate the slice, and it holds back the source time until it is idle. |
| **One commit with the rows and a pointer to the set of replayed offsets** | Chosen. It needs no coordinator or writer, and reuses the writers' stager, so both agree on what fits. |

The cost is that the command is an outside client: it races with epochs, which pause for it from its third attempt, and its rows
are not in the ledger. Superseded offset files are not deleted.

Iceberg's HTTP client can repeat an applied request and report the resulting 409, after which the library deletes the attempt's
manifests. So each attempt first checks whether the pointer is already its own, and the command deletes no file. `ReplayIT` applies
commits and answers 500 or 409, and holds one run's commit while another lands.
