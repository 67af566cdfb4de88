# One sequencer for commands

## Problem

Three paths committed around a table's sequencer: source-time edits, table settings, and the replay of dead letters. The replay
used Iceberg's own append, which does not verify a manifest list, so one read that lacked its last byte left only the replayed rows
in `main`. A retirement was undone by the prepared epoch of a committer that was cut off.

## Applying a request once

A committer needs no lease, so a deposed one can hold a request as pending for any time, and build it on the newest base. Pinning
alone does not stop that. The options were compared by reasoning and in `models/requests.pml`; only the last was built.

| Option | Assessment |
|---|---|
| Number the requests in the log, and store the last number in the table | Numbers repeat after a restore of coordinator state, and a request that cannot be built blocks the one that would repair the table. |
| Confirm the term after each load | A log write for every attempt, and restored state still repeats a request. |
| Store every id in the table | Each commit pays for the metadata. |
| Store the last 32 ids | The mutation `NO_EVICTION_CHECK`: a request is applied again once its id is evicted. |
| **The last 32, and the sequence number of the last evicted** | Chosen. A request carries the table's sequence number at its submission, so a committer knows when it cannot tell. |

A refusal is committed like an application. With `UNCOMMITTED_REFUSAL`, another committer applies the request after the command has
reported the refusal.

A first version treated any `retired_epoch` as a retirement. But 0.2.0 leaves that field on a running job whose retirement an epoch
has undone, and its time would have left the table's minimum. A retirement now raises the source time's generation, which already
discards prepared epochs. The mutation test showed that: a separate guard for retired jobs could be removed without any failure.

## Changes that the table refuses

A schema change went before every epoch, so one that always failed stopped the table. Changes and epochs now alternate. A 403 alone
must not make dead letters, because an expired token gives the same reply. So a refusal counts only if the catalog applies another
commit after it, and three in a row are certain.

## Dead letters after a restore or a rollback

Publication compared counts, which repeat after a restore of the main table. 15 of 1,000 simulation seeds left dead letters
unpublished once the simulation restored one table alone. Both watermarks are now followed back through the ledger to a common digest,
and 1,500 seeds passed.

After a rollback of the dead-letter table its watermark is too high, and the snapshots in between may have expired. So each of its
snapshots lists the published epoch of every job. To restore the last snapshot instead would need no ledger, but would undo deletions
that followed the rollback. The rolled-back files are copied first: a simulated client expired their snapshot, and deleted them,
while the request that added them again was in flight, which left the table unreadable.
