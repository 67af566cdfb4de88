# Verified reads, and stale loads

## Truncated metadata

A manifest list without its last byte read as empty, because Avro's reader takes an incomplete block for the end of the file.
The next commit kept 6 of 36 rows, and the audit attributed the loss to other clients.

| Option | Result |
|---|---|
| The file must end with its sync marker | Chosen. It misses only a cut between two blocks. |
| A manifest must have the length and counts of its list entry | Chosen. |
| A list must equal its summary's totals | Rejected. Other engines derive totals from the parent's, so one wrong total would stop ingestion for good. |
| A list must not have both fewer files and fewer rows than its summary | Chosen for our own snapshots. For other clients' it was wrong too: Iceberg removes both entries of a file that was added twice, and subtracts one from both totals. |
| On such a shortfall, compare the list with the parent's and with the counts of added and removed files | Chosen. The walk continues through the ancestors with a shortfall, because an append on top would hide a lost file. If the parent has expired, a list that was read whole and is not empty passes. |
| A checksum field in markers | Rejected: a truncation removes the field too. The name holds the checksum, which earlier releases ignore. |

## Ancestry with a gap

A branch's snapshot has a high sequence number without descending from the snapshots below it. The files of the oldest known
ancestor now decide, and not those of the head, which a compaction on the branch gives new sequence numbers. Nessie omits a
snapshot's parent (`NessieModelIceberg.nessieTableSnapshotToIceberg`), so it is read from the manifest list's header.

## Stale loads

With half of the loads from a lagging replica, two loads a second apart stopped the job of an intact table.

| Option | Result |
|---|---|
| Commit a fence on the suspect view | A proof, but it writes to a table that an operator may be repairing, and cannot work on a dropped one. |
| 40 consecutive loads, over 5 s, or 20 s if the view is merely an earlier version | Chosen. A false stop has a probability of 1e-12 at one half, whatever the lag. |
| Discard a view that is older than the last | Also chosen, so that layouts and attempts do not go back and forth. |

`StoreFailureTest` saves more than 90 epochs in 120 s with lags of 2 s and 60 s.

## Missing rows in the audit

The lineage cannot tell lost rows from deleted ones. But epochsink never expires another client's snapshot, so the audit
requires retained snapshots that account for them. Where the history shows that another client has expired snapshots, it
prints the number instead, because failing there would fail every table with a past `DELETE`.

## A truncated response is not a damaged object

A chaos run with truncated responses stopped a job for good: a ledger entry that did not match its digest counted as a permanent
error. Every mismatch is now retried. An epoch is discarded, and the audit reports damage, only if a HEAD request shows that the
read was complete. The simulation cannot find this kind of fault, because it replaces the code that classifies I/O errors.
