package io.epochsink.simulation;

import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds on all cores. */
@Command(
        name = "simulate",
        subcommands = LatencyModelCommand.class,
        description = "Runs the deterministic simulation, and prints each violation and the rare branches reached.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int MAX_PRINTED_VIOLATIONS = 200;

    @Option(names = "--first-seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 0;

    @Option(names = "--seeds", description = "The number of seeds (default: ${DEFAULT-VALUE}).")
    private long seedCount = 1_000;

    @Option(names = "--verbose", description = "Print the log of each run, with simulated times.")
    private boolean verbose;

    @Override
    public Integer call() {
        Map<String, Long> seedCountsByBranch = new ConcurrentSkipListMap<>();
        AtomicLong eventCount = new AtomicLong();
        AtomicLong violationCount = new AtomicLong();
        LongStream seeds = LongStream.range(firstSeed, firstSeed + seedCount);
        (verbose ? seeds : seeds.parallel()).forEach(seed -> {
            Simulation.Result result = Simulation.runSeed(seed, verbose);
            eventCount.addAndGet(result.eventCount());
            result.branchCounts().keySet().forEach(branch -> seedCountsByBranch.merge(branch, 1L, Long::sum));
            if (result.violation().isPresent() && violationCount.incrementAndGet() <= MAX_PRINTED_VIOLATIONS) {
                System.out.println(result.describeViolation());
            }
        });
        System.out.println("Seeds that reached each branch:");
        seedCountsByBranch.forEach((branch, count) -> System.out.printf("%10d  %s%n", count, branch));
        System.out.printf("%d seeds, %d events, %d violations%n", seedCount, eventCount.get(), violationCount.get());
        return violationCount.get() == 0 ? 0 : 1;
    }
}
