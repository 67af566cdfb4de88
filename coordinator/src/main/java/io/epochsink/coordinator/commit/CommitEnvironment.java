package io.epochsink.coordinator.commit;

import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.protocol.runtime.EventLoop;
import io.epochsink.table.api.Warehouse;

/** Everything outside itself that a table committer uses. */
public record CommitEnvironment(
        EventLoop loop, ReplicatedLog log, Warehouse warehouse, CommitSettings settings, CommitObserver observer) {}
