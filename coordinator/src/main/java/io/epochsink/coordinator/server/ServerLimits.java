package io.epochsink.coordinator.server;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The limits of the port for writers and administration.
 *
 * @param maxConnectionRate new connections per second from one IP address
 * @param maxJoinRate Joins per second on one stream
 */
record ServerLimits(int maxConnections, int maxConnectionRate, int maxJoinRate) {
    static final ServerLimits DEFAULTS = new ServerLimits(10_000, 500, 50_000);

    /** A rate may be exceeded until the allowance of this long is used up, as it is in a reconnect storm. */
    static final Duration BURST_DURATION = Duration.ofSeconds(4);

    ServerLimits {
        checkArgument(maxConnections > 0, "--max-connections must be positive, but is %s", maxConnections);
        checkArgument(maxConnectionRate > 0, "--max-connection-rate must be positive, but is %s", maxConnectionRate);
        checkArgument(maxJoinRate > 0, "--max-join-rate must be positive, but is %s", maxJoinRate);
    }
}
