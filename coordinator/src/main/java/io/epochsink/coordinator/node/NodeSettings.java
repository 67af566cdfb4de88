package io.epochsink.coordinator.node;

import io.epochsink.coordinator.job.context.JobSettings;
import io.epochsink.coordinator.table.CommitSettings;
import java.time.Duration;

/**
 * A node's timeouts and policies. None affects what is committed.
 *
 * @param sessionTimeout how long a writer process may be silent before its slices move
 */
public record NodeSettings(Duration sessionTimeout, JobSettings job, CommitSettings commit) {
    public static final NodeSettings DEFAULTS =
            new NodeSettings(Duration.ofMillis(1_500), JobSettings.DEFAULTS, CommitSettings.DEFAULTS);

    static final int HEARTBEATS_PER_TIMEOUT = 5;

    public Duration getHeartbeatInterval() {
        return sessionTimeout.dividedBy(HEARTBEATS_PER_TIMEOUT);
    }
}
