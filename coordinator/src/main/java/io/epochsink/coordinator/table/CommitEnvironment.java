package io.epochsink.coordinator.table;

import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.Warehouse;

/** Everything outside itself that a table committer uses. */
public record CommitEnvironment(
        EventLoop loop, ReplicatedLog log, Warehouse warehouse, CommitSettings settings, CommitObserver observer) {}
