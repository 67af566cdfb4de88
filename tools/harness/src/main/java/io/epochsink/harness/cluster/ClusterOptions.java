package io.epochsink.harness.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * What a local cluster consists of.
 *
 * @param directory absolute, without symbolic links
 * @param hostedWriters by job name, the writers that the writer processes host together
 * @param catalog properties that override the simulator's; if they name a catalog, no simulator is started
 * @param extraArguments appended to the command of each process of a role
 * @param proxied whether processes reach each other through the ports of {@link ClusterPlanner#getProxyName}
 * @param servesStatusPage whether each coordinator listens on the port of {@link ClusterPlanner#getHttpPortName}
 */
public record ClusterOptions(
        Path directory,
        int coordinatorCount,
        int writerProcessCount,
        Map<String, Integer> hostedWriters,
        Placement placement,
        Map<String, String> catalog,
        Map<Role, List<String>> extraArguments,
        boolean recordsHistory,
        boolean proxied,
        boolean servesStatusPage) {

    /** How the writers of several jobs are divided among processes. */
    public enum Placement {
        /** Each process hosts writers of as many jobs as possible. */
        SPREAD,
        /** Each process hosts writers of as few jobs as possible. */
        PACKED,
        /** The coordinators place the writers. The writers' extra arguments name the pool. */
        POOL
    }

    boolean usesSimulator() {
        return !catalog.containsKey("uri") && !catalog.containsKey("type") && !catalog.containsKey("catalog-impl");
    }
}
