# Bounding the reports that a node holds

## Problem

400 writers with one event per slice and hour for 90 days reported 999 files each in one epoch. A node with the default heap of
1,500 MB committed one epoch of 399,600 files and then ran out of memory.

## Dividing the memory

| Option | Outcome |
|---|---|
| Each closing epoch reserves a fixed budget, and waits if none is free | Rejected. A few jobs with a stuck writer would hold all of it. |
| A share that is fixed in the Align | Rejected. The first jobs on a node would keep large shares: their sum grows with the logarithm of the job count. |
| Half in equal shares and half lent, reserved at each close; groups' fractions fixed at alignment | Chosen |

[fair-shares.md](fair-shares.md) has replaced that division.

An epoch may borrow at most what then remains, as in a switch's shared buffer, so there is always some left for small needs.
The heap cost of a description is an estimate from object sizes; it was not measured.

## Writers that know no budget

The protocol has no message that makes a released writer shorten an epoch. The backfill above, with released writers in 4 processes,
observed for 150 s on a loaded machine, one run each:

| Option | Outcome |
|---|---|
| Refuse the report | Not built. The writer stages the same epoch again, for ever. |
| Drop column statistics, or hold reports compressed | Not built. Committers and compactors still read a manifest of 400,000 files. |
| Commit the reports that fit, with empty ranges for the others | Not built. The table would gain an epoch that some writers reported differently. |
| Exclude the writers whose reports did not fit ("Stage one file per process, and bound the reports that a node holds") | The node survived, but exclusions end after 16 s and small reports made too many writers seem to fit. 23 rounds, and no progress after the 67th second. |
| **Limit the member count to the number of largest reports that fit** | One further round, with 62 writers, and then epochs of 61,938 files |

Such a backfill still makes a file per slice and hour. Each of those epochs took about a minute, most of it between PREPARED and
the commit, so the run was not followed to its end. The node's peak RSS was 1.3 GB. With current writers the backfill takes four epochs.

Flow control bounded each stream's unparsed batches but not their sum, which is now limited to a sixth of the heap.
