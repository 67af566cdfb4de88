package io.epochsink.harness.part;

import io.epochsink.harness.cluster.WriterPlacement;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.scenario.ScenarioOptions;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints what a scenario requires of each process. */
@Command(
        name = "describe",
        description = "Prints one line for the simulator and for each writer process: its id (table-sim, w0, w1, ...),"
                + " then the arguments that the scenario requires of it.")
public final class DescribeCommand implements Callable<Integer> {
    @Mixin
    private final ScenarioOptions scenarioOptions = new ScenarioOptions();

    @Override
    public Integer call() {
        Scenario scenario = scenarioOptions.loadScenario();
        System.out.println("table-sim " + String.join(" ", scenario.getSimulatorArguments()));
        List<List<String>> jobArguments = WriterPlacement.computeJobArguments(
                RunPlan.getHostedWriters(scenario),
                scenario.cluster().writerProcesses(),
                scenario.cluster().placement());
        for (int index = 0; index < jobArguments.size(); index++) {
            System.out.printf(
                    "w%d %s %s%n",
                    index, String.join(" ", jobArguments.get(index)), String.join(" ", scenario.getWriterArguments()));
        }
        return 0;
    }
}
