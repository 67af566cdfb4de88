package io.epochsink.harness.part;

import com.google.common.base.Preconditions;
import io.epochsink.admin.AdminClient;
import io.epochsink.harness.cluster.ClusterStartup;
import io.epochsink.harness.load.KafkaTopics;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.util.WallClock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Submits the jobs of a plan. */
@Command(name = "submit", description = "Submits the plan's jobs, and waits until each runs with all its writers.")
public final class SubmitCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Mixin
    private final PlanOption planOption = new PlanOption();

    @Mixin
    private final AdminOptions adminOptions = new AdminOptions();

    @Option(names = "--kafka", paramLabel = "HOST:PORT", description = "Where writers read the topics of 'produce'.")
    private @Nullable String bootstrapServers;

    @Override
    public Integer call() {
        RunPlan plan = planOption.readPlan();
        Preconditions.checkArgument(
                (plan.scenario().load().source() == Scenario.Source.KAFKA) == (bootstrapServers != null),
                "--kafka is %s and load.source is %s, expected both to name Kafka or neither",
                bootstrapServers,
                plan.scenario().load().source());
        Map<String, Integer> hostedWriters = RunPlan.getHostedWriters(plan.scenario());
        try (AdminClient admin = adminOptions.openClient(TIMEOUT)) {
            ClusterStartup.startSubmissions(
                            admin,
                            plan.createJobDefinitions().stream()
                                    .map(job -> bootstrapServers == null
                                            ? job
                                            : new KafkaTopics(bootstrapServers).replaceSource(job))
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
