package io.epochsink.harness.part;

import io.epochsink.admin.AdminClient;
import io.epochsink.harness.cluster.ClusterStartup;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.util.WallClock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Submits the jobs of a plan. */
@Command(name = "submit", description = "Submits the plan's jobs, and waits until each runs with all its writers.")
public final class SubmitCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Mixin
    private final PlanOption planOption = new PlanOption();

    @Mixin
    private final AdminOptions adminOptions = new AdminOptions();

    @Override
    public Integer call() {
        RunPlan plan = planOption.readPlan();
        Map<String, Integer> hostedWriters = RunPlan.getHostedWriters(plan.scenario());
        try (AdminClient admin = adminOptions.openClient(TIMEOUT)) {
            ClusterStartup.startSubmissions(
                            admin,
                            plan.createJobDefinitions().stream()
                                    .map(RunPlan::parseJobDefinition)
                                    .toList())
                    .join();
            if (!WallClock.waitUntil(
                    TIMEOUT,
                    Duration.ofMillis(250),
                    () -> ClusterStartup.findUnalignedJob(admin, hostedWriters).isEmpty())) {
                throw new IllegalStateException(
                        ClusterStartup.findUnalignedJob(admin, hostedWriters).orElse("Timeout"));
            }
        }
        System.out.printf(
                "Aligned %d ms before the start of the load%n",
                (plan.getLoadStartMicros() - WallClock.getMicros()) / 1_000);
        return 0;
    }
}
