package io.epochsink.harness.fault;

import io.epochsink.admin.AdminClient;
import io.epochsink.admin.JobFile;
import io.epochsink.harness.cluster.ClusterPlanner;
import io.epochsink.harness.cluster.LocalCluster;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.tablesim.api.TableSimClient;
import java.util.List;
import java.util.function.Consumer;

/**
 * The system that faults act on.
 *
 * @param log receives a line for each fault
 */
public record FaultContext(
        RunPlan plan,
        List<JobFile> jobFiles,
        LocalCluster cluster,
        ClusterPlanner planner,
        Network network,
        AdminClient admin,
        TransportSecurity security,
        TableSimClient simulator,
        TableAccess tables,
        Consumer<String> log) {

    List<String> getJobNames() {
        return List.copyOf(RunPlan.getHostedWriters(plan.scenario()).keySet());
    }
}
