package io.epochsink.coordinator.node;

import io.epochsink.coordinator.job.budget.ReportMemory;
import io.epochsink.coordinator.job.context.FailureTimes;
import io.epochsink.coordinator.job.context.JobEnvironment;
import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.coordinator.table.CatalogScheduler;
import io.epochsink.coordinator.table.CommitEnvironment;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.Warehouse;

/** Everything outside itself that a node uses. */
public record NodeEnvironment(
        EventLoop loop, ReplicatedLog log, Warehouse warehouse, NodeSettings settings, NodeObserver observer) {
    JobEnvironment createJobEnvironment(EventLoop jobLoop, ReportMemory reportMemory, FailureTimes failureTimes) {
        return new JobEnvironment(jobLoop, log, warehouse, settings.job(), observer, reportMemory, failureTimes);
    }

    CommitEnvironment createCommitEnvironment(
            EventLoop tableLoop, CurrentJobs currentJobs, CatalogScheduler catalogScheduler) {
        return new CommitEnvironment(
                tableLoop, log, warehouse, settings.commit(), observer, currentJobs::containsJob, catalogScheduler);
    }
}
