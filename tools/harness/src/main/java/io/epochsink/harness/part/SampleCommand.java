package io.epochsink.harness.part;

import io.epochsink.harness.cluster.Processes;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.measure.ResourceSampler;
import io.epochsink.harness.util.Json;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the resource use of one machine. */
@Command(
        name = "sample",
        description = "Measures the CPU and memory of this machine's epochsink processes until the load ends.")
@SuppressWarnings("NullAway.Init") // picocli sets required options.
public final class SampleCommand implements Callable<Integer> {
    private static final String MAIN_CLASS = "io.epochsink.cli.Main";

    @Mixin
    private final PlanOption planOption = new PlanOption();

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "Receives the figures.")
    private Path outputFile;

    @Override
    public Integer call() {
        RunPlan plan = planOption.readPlan();
        Json.writeFile(
                outputFile,
                ResourceSampler.measureUsage(
                        SampleCommand::findProcesses, plan.getMeasureStartMicros(), plan.getLoadEndMicros()));
        return 0;
    }

    /** The role of a process is its command. */
    private static Map<ProcessHandle, String> findProcesses() {
        Map<ProcessHandle, String> roles = new HashMap<>();
        ProcessHandle.allProcesses().forEach(process -> {
            List<String> arguments = Processes.readArguments(process);
            int commandIndex = arguments.indexOf(MAIN_CLASS) + 1;
            if (commandIndex > 0 && commandIndex < arguments.size()) {
                roles.put(process, arguments.get(commandIndex));
            }
        });
        return roles;
    }
}
