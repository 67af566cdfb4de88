package io.epochsink.coordinator.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.coordinator.node.NodeSettings;
import io.epochsink.coordinator.raft.ClusterConfig;
import io.epochsink.protocol.security.Role;
import java.util.Optional;

/**
 * The settings of a coordinator process.
 *
 * @param listenAddress the {@code HOST:PORT} to bind for writers and administration
 * @param httpListenAddress the {@code HOST:PORT} to bind for metrics and the status page, if any
 */
record ServerConfig(
        String listenAddress,
        Optional<String> httpListenAddress,
        ClusterConfig cluster,
        NodeSettings node,
        ServerLimits limits) {
    ServerConfig {
        // Before any port is opened or any file written.
        cluster.security().checkAddress(listenAddress);
        httpListenAddress.ifPresent(cluster.security()::checkAddress);
        cluster.security()
                .getCredentials()
                .ifPresent(credentials -> checkArgument(
                        credentials.getPermissions().roles().contains(Role.COORDINATOR),
                        "the certificate in --tls-directory has the roles %s, but needs the role coordinator",
                        credentials.getPermissions().roles()));
    }
}
