package io.epochsink.coordinator.commit;

import java.time.Duration;

/**
 * How table committers schedule their calls. It affects latency and the load on the catalog, never what is committed.
 *
 * @param idleLoadInterval how often a table without commits is read, to notice changes by other clients
 */
public record CommitSettings(Duration idleLoadInterval) {
    public static final CommitSettings DEFAULTS = new CommitSettings(Duration.ofSeconds(2));
}
