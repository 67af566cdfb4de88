# Restored coordinator state and a lagging catalog

A new term reads the table once before it aligns writers. If coordinator state was restored and that read came from a replica as old as
the backup, the two agreed, and writers rewound to before a saved epoch. The pinned requests kept the table right, but P6 was broken.
The simulation had excluded this combination, and `commit.pml` had no stale load. With one, both show it (`UNFENCED_RESTART`).

| Option | Result |
|---|---|
| Read several times, or wait | Rejected by reasoning: no bound on a replica's lag is known. |
| Commit an empty snapshot in every new term | Rejected: each failover would wait for one more catalog call, 300 ms at the median and 2 s at p99. |
| Record a restart of the cluster in the replicated state | Rejected: no record shows that all nodes were down, and it would need state version 3. |
| Commit only for a job that this node has not seen advance since any node last registered | Chosen. A restore needs a restart, and an advance after it needs such a commit. |

A restart of the whole cluster thus costs one commit per table before writers are aligned; that of a prepared epoch counts. A failover
costs one only for a job that has prepared nothing since a node started.

## A writer that is rewound

A writer refused every Align below an epoch that it knew as saved. After a restore of the catalog the resubmitted job keeps its UUID, so
running writers refused it permanently. They now follow a higher term, which has been verified against the table. Terms repeat if the
coordinators were restored too; a deposed owner cannot record a second round, so the writer follows that.
