package io.epochsink.tablesim;

import io.epochsink.tablesim.api.Settings;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The start-up configuration of one simulator process.
 *
 * @param port the port of the catalog, the S3 API and the control API; 0 selects a free port
 * @param shardEndpoints the endpoints of all shards, in the same order everywhere, or empty for a single process
 * @param shardIndex the index of this process in {@code shardEndpoints}; shard 0 hosts the catalog
 * @param fsync whether a change is synced to disk before it is acknowledged
 * @param externalStore the properties of an S3 service that gets the metadata files too; empty for none
 */
public record TableSimConfig(
        Path dataDirectory,
        String host,
        int port,
        Settings settings,
        List<URI> shardEndpoints,
        int shardIndex,
        boolean fsync,
        Map<String, String> externalStore) {
    public TableSimConfig {
        shardEndpoints = List.copyOf(shardEndpoints);
        if (shardIndex < 0 || shardIndex >= Math.max(1, shardEndpoints.size())) {
            throw new IllegalArgumentException(
                    "Cannot use shard index %d with %d shard endpoints".formatted(shardIndex, shardEndpoints.size()));
        }
    }

    /** Returns the configuration of a single process on a free loopback port, with no latency. */
    public static TableSimConfig of(Path dataDirectory) {
        return new TableSimConfig(dataDirectory, "127.0.0.1", 0, Settings.IMMEDIATE, List.of(), 0, false, Map.of());
    }

    /** Makes this process shard {@code index}, listening on the port of its endpoint. */
    public TableSimConfig withShard(List<URI> endpoints, int index) {
        return new TableSimConfig(
                dataDirectory, host, endpoints.get(index).getPort(), settings, endpoints, index, fsync, externalStore);
    }
}
