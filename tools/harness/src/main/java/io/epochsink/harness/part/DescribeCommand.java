package io.epochsink.harness.part;

import io.epochsink.harness.cluster.WriterPlacement;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.scenario.ScenarioOptions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints what a scenario requires of each process. */
@Command(
        name = "describe",
        description = "Prints one line for the simulator and for each writer process: its id (table-sim, w0, w1, ...),"
                + " then the arguments that the scenario requires of it.")
public final class DescribeCommand implements Callable<Integer> {
    /** Staging a file takes about as much CPU time as this many events. */
    private static final int EVENTS_PER_FILE_COST = 50;

    @Mixin
    private final ScenarioOptions scenarioOptions = new ScenarioOptions();

    @Override
    public Integer call() {
        Scenario scenario = scenarioOptions.loadScenario();
        System.out.println("table-sim " + String.join(" ", scenario.getSimulatorArguments()));
        Map<String, Long> writerCosts = estimateWriterCosts(scenario);
        List<List<String>> jobArguments = WriterPlacement.computeJobArguments(
                RunPlan.getHostedWriters(scenario),
                job -> Objects.requireNonNull(writerCosts.get(job)),
                scenario.cluster().writerProcesses(),
                scenario.cluster().placement());
        for (int index = 0; index < jobArguments.size(); index++) {
            System.out.printf(
                    "w%d %s %s%n",
                    index, String.join(" ", jobArguments.get(index)), String.join(" ", scenario.getWriterArguments()));
        }
        return 0;
    }

    /** Returns by job name the CPU time of one writer over the whole run, in events. */
    private static Map<String, Long> estimateWriterCosts(Scenario scenario) {
        long fileCount =
                Math.max(1, scenario.duration().dividedBy(scenario.jobs().epochInterval()));
        return new RunPlan(scenario, 0)
                .createJobLoads().stream()
                        .collect(Collectors.toMap(
                                JobLoad::name,
                                load -> load.countEvents() / scenario.jobs().writers()
                                        + fileCount * EVENTS_PER_FILE_COST));
    }
}
