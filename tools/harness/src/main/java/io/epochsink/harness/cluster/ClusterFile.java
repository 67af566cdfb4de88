package io.epochsink.harness.cluster;

import com.google.common.base.Preconditions;
import io.epochsink.harness.util.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The content of cluster.json.
 *
 * @param catalog Iceberg catalog properties, which PyIceberg accepts too
 * @param hostedWriters by job name, the writers that the writer processes host together
 * @param ports by name, so that a resumed cluster keeps its addresses
 */
public record ClusterFile(
        int formatVersion,
        List<String> coordinators,
        Map<String, String> catalog,
        List<ProcessEntry> processes,
        Map<String, Integer> hostedWriters,
        Map<String, Integer> ports) {
    static final int FORMAT_VERSION = 1;

    /** One process. Running {@code command} restarts it; {@code pid} is 0 until it has been started. */
    public record ProcessEntry(
            String role, String id, long pid, String dataDirectory, String logFile, List<String> command) {}

    public ClusterFile {
        Preconditions.checkArgument(
                formatVersion == FORMAT_VERSION, "format_version is %s, expected %s", formatVersion, FORMAT_VERSION);
    }

    public static Path getPath(Path clusterDirectory) {
        return clusterDirectory.resolve("cluster.json");
    }

    public static Optional<ClusterFile> readIfPresent(Path clusterDirectory) {
        Path file = getPath(clusterDirectory);
        return Files.exists(file) ? Optional.of(Json.readFile(file, ClusterFile.class)) : Optional.empty();
    }

    ClusterFile withProcesses(List<ProcessEntry> newProcesses) {
        return new ClusterFile(formatVersion, coordinators, catalog, newProcesses, hostedWriters, ports);
    }
}
