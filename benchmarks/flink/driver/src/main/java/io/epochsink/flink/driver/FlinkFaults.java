package io.epochsink.flink.driver;

import static java.util.Objects.requireNonNull;

import io.epochsink.harness.history.InjectedFault;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.scenario.FaultSchedule;
import io.epochsink.harness.scenario.FaultSpec;
import io.epochsink.harness.scenario.FaultType;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.util.WallClock;
import io.epochsink.tablesim.api.CommitCondition;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.TableSimClient;
import io.epochsink.tablesim.api.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Applies a scenario's faults to Flink: a killed writer process is a task manager, and a rescale is adaptive. */
final class FlinkFaults {
    private static final Duration CONDITION_TIMEOUT = Duration.ofSeconds(5);

    private final RunPlan plan;
    private final FlinkCluster cluster;
    private final TableSimClient simulator;
    private final SplittableRandom random;

    FlinkFaults(RunPlan plan, FlinkCluster cluster, TableSimClient simulator) {
        this.plan = plan;
        this.cluster = cluster;
        this.simulator = simulator;
        this.random = new SplittableRandom(plan.scenario().seed());
    }

    /** Throws {@link IllegalArgumentException} if {@code scenario} needs something that has no equivalent here. */
    static void checkSupported(Scenario scenario) {
        for (FaultSpec fault : FaultSchedule.expandFaults(scenario)) {
            boolean killsOneWriter = fault.type() == FaultType.KILL
                    && fault.target() == FaultSpec.Target.WRITER
                    && Objects.requireNonNullElse(fault.processes(), 1) == 1;
            boolean hasSupportedCondition = fault.when() == null
                    || fault.when() == FaultSpec.Condition.COMMIT_IN_FLIGHT
                    || fault.when() == FaultSpec.Condition.COMMIT_APPLIED;
            if (!hasSupportedCondition
                    || !(killsOneWriter
                            || fault.type() == FaultType.RESCALE
                            || fault.type() == FaultType.CATALOG_OUTAGE)) {
                throw new IllegalArgumentException(
                        "Cannot run scenario %s on Flink: it has %s; supported are kill of one writer, rescale and catalog_outage"
                                .formatted(scenario.name(), fault));
            }
        }
    }

    /** Runs the faults one after another, and returns when the last has ended. */
    List<InjectedFault> injectFaults() {
        List<InjectedFault> injected = new ArrayList<>();
        for (FaultSpec fault : FaultSchedule.expandFaults(plan.scenario())) {
            WallClock.sleepUntil(plan.getLoadStartMicros() + WallClock.toMicros(fault.at()));
            injected.add(injectFault(fault));
        }
        return injected;
    }

    private InjectedFault injectFault(FaultSpec fault) {
        List<String> candidates = cluster.getRestClient().listBusiestTaskManagers();
        String detail = waitForCondition(fault.when());
        long startMicros = WallClock.getMicros();
        switch (fault.type()) {
            case KILL -> {
                String taskManagerId = candidates.get(random.nextInt(candidates.size()));
                detail += taskManagerId;
                cluster.killTaskManager(taskManagerId);
                WallClock.sleepFor(fault.duration());
                cluster.startTaskManager();
            }
            case RESCALE -> {
                int parallelism = requireNonNull(fault.writers()).get(0);
                detail += parallelism + " writers";
                cluster.getRestClient().rescaleJob(plan.createJobLoads().get(0).name(), parallelism);
            }
            default -> {
                var outage = simulator.addFault(Fault.hold(Target.CATALOG));
                WallClock.sleepFor(fault.duration());
                outage.close();
            }
        }
        return new InjectedFault(fault.type().getLabel(), detail, startMicros, WallClock.getMicros());
    }

    private String waitForCondition(FaultSpec.@Nullable Condition condition) {
        if (condition == null) {
            return "";
        }
        try {
            simulator.waitForCommit(
                    condition == FaultSpec.Condition.COMMIT_APPLIED
                            ? CommitCondition.APPLIED_UNANSWERED
                            : CommitCondition.IN_FLIGHT,
                    null,
                    CONDITION_TIMEOUT);
            return "at " + condition + ": ";
        } catch (TimeoutException e) {
            return "without " + condition + ": ";
        }
    }
}
