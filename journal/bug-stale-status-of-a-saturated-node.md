# A saturated node reported delayed jobs as healthy

**Found by** the checker of [a run with a thousand jobs](thousand-jobs-on-a-pool.md): 18 violations of P10, of which 17 were in one `job list`. Their records had waited for 10 to 17 s. Most other lists said only that the owners did not answer.

**Cause,** inferred from the code and the nodes' logs. Lists and scrapes share a snapshot, which the event loop reads in tasks of 2 ms. On a saturated loop each task waited in the queue, so a snapshot took seconds.
Callers timed out, and a later caller got statuses from its start. The reuse of up to 1 s counted from its end, and nothing allowed for that second either.

**Fix.** No status was read more than 1 s before its request, and a job names a delay 1 s before P10's limit. A task may run for as long as it has waited, so a snapshot takes a few passes through the queue.

**Tests.** `StatusSnapshotsTest`: without the fix, a request gets a snapshot that started 5 s earlier, and a snapshot takes 10 s instead of under 1 s. The thresholds of `SourceDelayTest` and `DelayMonitorTest` moved by that second. The run was not repeated.

**Cost.** `job_blocked` is set after 9 s instead of 10.
