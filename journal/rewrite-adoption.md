# Adopting an earlier committer's rewrites

## Problem

When a table's committer moved, compactors dropped all its tasks, and the successor planned them again. In the fleet that is
every compactor's work of up to a minute, just when a stall has added a backlog.

## Options

| Option | Result |
|---|---|
| Record tasks and results in the replicated log | Not built. A task is tens of kilobytes, and the log is on every epoch's path. |
| Let a compactor return its earlier result for equal inputs | Not built. A successor cuts other batches, because it has other ages and row sizes. |
| The successor lists the compactors' tasks once, and assigns the ids that it can use | Chosen. It adds no durable state, and delays the first task by two polls. |

Adoption needs no new safety rule. A rewrite is valid on a base that has its input manifests and within its lease, whoever planned
it, and the first commit removes the inputs. So the old and the new committer may both hold it. The successor also requires the same delete
manifests, verifies that the outputs exist, and takes one of several tasks that share an input. The simulation lists results of any age, including
committed and rolled-back ones.

Tasks that a coordinator runs itself are not adopted, and neither are checks of delete files, which write nothing.
