# The steps of a recovery

## Measurements

`zone-loss`'s cluster and load, with four faults in 48 s: a pool's process at 10 s, the committer at 18 s, all coordinators at 27 s, and a zone at 41 s. Three alternating runs on 24 cores. The second column has
the slow-process policy, parallel file checks and the earlier warm-up; it lacks the batching of repeated Joins and the cache of job records. No run had a violation.

| Worst stall, s | 050b361a | 253de1c7 | Target |
|---|---|---|---|
| A pool's process | 1.8, 2.1, 1.9 | 2.0, 1.9, 1.7 | 2 |
| The committer | 3.2, 2.8, 2.3 | 2.8, 2.9, 2.2 | 2.5 |
| All coordinators | 18.3, 12.3, 13.1 | 12.6, 11.1, 11.9 | 5 |
| A zone | overlapped the previous stall, 7.0, 6.5 | 6.5, 7.1, 7.7 | 4 |

| Step of the worst job, s | The committer | All coordinators | Bound |
|---|---|---|---|
| The last save until the first Join | 0.8 to 1.1 | 3.0 to 3.9 | Up to an interval before the fault; then 0.3 for the refused connections, or the JVM's start and the election |
| Until the Align | 0.2 | 2.6 to 3.1 | A load; after a restart also a commit |
| Until the last report | 0.7 to 0.9 | 3.3 to 5.3 | Staging one epoch. After a restart the reports waited behind repeated Joins. |
| Until saved | 0.4 to 0.8 | 1.0 to 1.5 | One commit |

The zone's worst jobs joined after 4.6 to 5.9 s. That fits the session timeout of 4.5 s for a process that was recently late, as many are after the restart 14 s earlier; this was inferred, not logged. Alone,
with 30 small jobs, the loss of a zone stalled the worst job for 3.2 s: 1.0 s to expire the nodes, and 1.5 s for the sessions.

## The new committer

A trace of every blocking call, with 60 small jobs on a loaded machine:

| Before its first call, ms | After a failover | In a new process |
|---|---|---|
| Load the table | 27 | 420 |
| Record the voters | in parallel | 247 |
| Read the job records | 302 | 974 |
| Check the files of old epochs | | 600 |
| Build the request | 67 | 323 |

Connections, classes and the table are already warm in a running node, because it probes the store every 2 s. The job records were the one cold step, so a probe now reads them into a cache, and the committer only
lists them. A new process starts its catalog client and its warm-up before its Raft server, instead of after it. Neither gain was measured alone.

## Not built: staging during the fence

It would overlap about 0.6 s. But an Align before the fence can tell an application to rewind to before a saved epoch (`UNFENCED_RESTART` in `commit.pml`). A safe form needs a provisional Align that stages from
the log without informing the application, and a model of it.
