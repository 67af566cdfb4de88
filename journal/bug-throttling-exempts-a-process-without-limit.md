# Throttling exempted a process from exclusion without a limit

**Found by** a review of the [rules against feedback loops](feedback-loops.md), before their release.

**Symptom.** If one job's uploads failed in one process only, that job could stay on the process and save nothing for as long as the fault lasted.

**Cause.** A group that reports throttling is neither excluded nor evicted. The flag needs a recent refusal and a recent accepted upload, but of any job of the process.
The job's own refusals and another job's successes kept it set.

**Fix.** A group reports throttling only during the first minute of an epoch's upload. The longest stall in `overload-store` was 40 s. A flag for each job was not chosen,
since a job with one file has no accepted upload while it waits for a bucket that does throttle.

**Test.** `StagingGroupTest.uploadIsReportedAsThrottledForAtMostAMinute`.
