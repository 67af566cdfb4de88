# One source time for a table

## Problem

Readers took the minimum over the jobs' snapshot summaries. The summaries of a paused job expire within minutes, SQL's
minimum ignores NULL, and an hour was billed 4.4% short with 3 of 60 jobs paused.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which jobs count | Those in the cluster's state; those with a watermark in the table | Watermarks: they include deleted jobs and other clusters' jobs, and they change in the pinned request that adds the rows. |
| Who retires or resets | A record in the log for the committer; an unpinned property update; a pinned empty snapshot from any node | The pinned snapshot. A table whose jobs are all deleted has no committer, and a request in flight could overwrite an unpinned update. |
| Which jobs can be retired | Paused and deleted ones; deleted ones | Deleted ones. A resumed job would not count until its first epoch, whereas a submission passes through a fence, which ends the retirement. |
| How a running job learns of a reset | A new record; a counter in the layout | The counter. A changed layout already reaches the committer and every writer. |

Retirement names the job's last epoch, so any later epoch ends it, also one from a coordinator that does not know the property.
