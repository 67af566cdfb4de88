package io.epochsink.coordinator.table;

import java.time.Duration;

/**
 * How table committers schedule their calls. It affects latency and the load on the catalog, never what is committed.
 *
 * @param pollDuringCalls whether the table is read while a commit call is in flight, for as long as such reads show
 *     commits before their replies do
 * @param idleLoadInterval how often a table without commits is read, to notice changes by other clients
 */
public record CommitSettings(HedgingMode hedging, boolean pollDuringCalls, Duration idleLoadInterval) {
    public static final CommitSettings DEFAULTS = new CommitSettings(HedgingMode.ADAPTIVE, true, Duration.ofSeconds(2));
}
