package io.epochsink.harness.fault;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.admin.AdminClient;
import io.epochsink.admin.AdminException;
import io.epochsink.harness.cluster.ClusterPlanner;
import io.epochsink.harness.cluster.LocalCluster;
import io.epochsink.harness.load.OffsetHistory;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.util.WallClock;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.tablesim.api.TableSimClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The system that faults act on.
 *
 * @param jobDefinitions the current job files by name; thread-safe
 * @param log receives a line for each fault
 */
public record FaultContext(
        RunPlan plan,
        Map<String, ObjectNode> jobDefinitions,
        OffsetHistory offsetHistory,
        LocalCluster cluster,
        ClusterPlanner planner,
        Network network,
        AdminClient admin,
        TransportSecurity security,
        TableSimClient simulator,
        TableAccess tables,
        Consumer<String> log) {

    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    List<String> getJobNames() {
        return List.copyOf(RunPlan.getHostedWriters(plan.scenario()).keySet());
    }

    ObjectNode getJobDefinition(String job) {
        return Objects.requireNonNull(jobDefinitions.get(job));
    }

    /** Repeats {@code request} through other faults. Throws its last {@link AdminException} after the timeout. */
    void retryRequest(Consumer<AdminClient> request) {
        long deadlineMicros =
                WallClock.getMicros() + WallClock.toMicros(plan.scenario().drainTimeout());
        while (true) {
            try {
                request.accept(admin.withTimeout(ATTEMPT_TIMEOUT));
                return;
            } catch (AdminException e) {
                if (WallClock.getMicros() > deadlineMicros) {
                    throw e;
                }
                WallClock.sleepFor(RETRY_DELAY);
            }
        }
    }
}
