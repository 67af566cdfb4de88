# Which files a table may delete, and when

Directed tests of copies, changed paths and idle tables, and a simulation without its exemptions, found four faults in orphan removal.

## A registered copy

It has the original's UUID, so it took the original's live files for its own orphans.

| Option | Result |
|---|---|
| Search the catalog for the UUID | A load of every table, and blind to other catalogs. |
| An owner record in the ledger | A copy with another location has another ledger. |
| The owner's name in a table property, which a copy inherits | Chosen. A rename looks the same, so an operator confirms it. |
| Also compare the catalog's address, or the cluster's UUID | Each changes in ordinary operation. We require that one of them is unchanged. |

A table of 0.2.0 has no such property. Before it claims its files, we load the table whose name its location has, and compare the UUIDs.
A copy still stores markers, and the owner does not sweep while one is in its window.

*Wrong guess:* that a copy which never sweeps deletes nothing. With `write.metadata.delete-after-commit.enabled`, the catalog deletes each
metadata file that leaves a table's log, and a copy's log starts with the owner's files. `RelocationTest` lost the owner's current one
intermittently, and in both of its cases with a log of 3 entries. A table that is not the owner now turns that property off, and on again once it becomes the owner.

## Former directories

A table property would be lost in a restore of the catalog, and would lead a replica in another bucket to the original's
directories. So the ledger records each prefix. Directories that 0.2.0 left are found through the files that are still referenced there.

Maintenance first did that in the background. Seven of 980,000 seeds, such as 95177737 at commit f96931c1, then left an orphan. In each,
maintenance was waiting 10 s to restart after an exception, the path changed, and a second change or a restore took it away again.

| Option | Result |
|---|---|
| Keep the unrecorded prefixes over a restart of maintenance | A failover loses them too. |
| Make the loader wait for the record | An unwritable ledger would also block the table request that repairs it. |
| No layout, rewrite or snapshot uses a custom directory before its record is stored | Chosen. It is one PUT with no listing, in each term of a table that has such a directory. |

The first version retried a record in the ledger of its own view, so a corrected ledger path left the table stuck. It also made epochs wait for
the record of the dead-letter table's directories, which now runs in the background.

## Leases on an idle table

A compacted file stayed for 10,000 commits, with any rows that were erased since. A lease in time would let a paused committer
add a deleted file. Now a commit raises `epochsink.lease-floor`, which fences the requests in flight. The floor stays below the
committer's own running tasks, so no work is lost. Snapshots before a deletion expire by time too, since 150 commits may never come.

## The grace period

With its exemptions removed, the simulation failed 15 of 2,500 seeds.

| Cause | Rejected | Chosen |
|---|---|---|
| Another engine's expiry deleted the manifests that told what a marker referenced | Void that marker. A daily expiry would void all of them. | The marker holds a Bloom filter of its files, at 2.4 bytes each. That also removed three ordering rules between concurrent sweeps. |
| A restored table looked like a descendant of a later marker, once its old snapshots had expired | A commit before each marker. An idle table would never rest. | The next commit lists the marker's snapshot in a property, which a restore loses. |
| A restored tag referenced files again after a marker, and was then dropped (1 of 60,000 further seeds) | | A property keeps the sequence number of the last restoration, and earlier markers are void. |

Seeds 80247203, 80526898 and 80030363 at commit 3401ddb had one cause: after a restore, no watermark named the job that had written the file.
A job that neither the table nor the cluster has, both at the marker and now, can commit nothing, so its files and its ledger go.
