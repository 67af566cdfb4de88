package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.Warehouse;
import java.util.function.Predicate;

/** Everything outside itself that a table committer uses. */
public record CommitEnvironment(
        EventLoop loop,
        ReplicatedLog log,
        Warehouse warehouse,
        CommitSettings settings,
        CommitObserver observer,
        Predicate<String> isJobCurrent,
        CatalogScheduler catalogScheduler) {
    /** Treats the state of every job as if it could have been restored from a backup. */
    public CommitEnvironment(
            EventLoop loop, ReplicatedLog log, Warehouse warehouse, CommitSettings settings, CommitObserver observer) {
        this(loop, log, warehouse, settings, observer, job -> false, new CatalogScheduler(loop));
    }
}
