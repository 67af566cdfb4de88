# A burst on a full log disk stopped the healthy jobs of a process

A stalled job is meant to hold only half of the [logs' memory](memory-first-log.md). But a job that fills three quarters within a few seconds does so before any
write has failed. The spill then tried every log, so the healthy logs' writes failed too, and a log with a failed write could not append above three quarters.
Each check cleared that state, and the next append restored it. The existing test let the stalled logs grow slowly. It was in no release.

A spill now ends at its first failure, and a log whose records are being saved keeps its share even if its own write has failed.
`LogSpillerTest.burstOfStalledLogsOnAFullDiskDoesNotStopAHealthyLog` covers both.

One limit remains. A slice within its share may append a record of any size, so a burst of very large records in many slices can use all
memory. While the disk is full or hung, the other jobs then wait until that job saves. Dropping the stalled log, and reading its source again, would remove that limit.
