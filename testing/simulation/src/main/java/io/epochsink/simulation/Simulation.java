package io.epochsink.simulation;

import com.google.common.base.Throwables;
import io.epochsink.simulation.runtime.LogCapture;
import io.epochsink.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: random faults under load, then none, and every job must save all its records. */
public final class Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);
    private static final Duration FAULT_PERIOD = Duration.ofSeconds(30);

    /** {@code traceHash} covers the time and order of every event. */
    public record Result(
            long seed,
            Optional<String> violation,
            long traceHash,
            long eventCount,
            SortedMap<String, Long> branchCounts) {
        /** Returns the violation, with the command that replays it. */
        public String describeViolation() {
            return "Seed %d %s%nReplay it with: ./epochsink simulate --first-seed %d --seeds 1 --verbose"
                    .formatted(seed, violation.orElseThrow(), seed);
        }
    }

    private Simulation() {}

    public static Result runSeed(long seed, boolean verbose) {
        return runScript(seed, verbose, scheduler -> {
            World world = new World(scheduler, Configuration.drawConfiguration(scheduler));
            LOG.info("{}", world.configuration);
            world.start();
            FaultInjector faults = new FaultInjector(world);
            faults.injectFaults(faults.drawFaultKinds(), FAULT_PERIOD);
            LOG.info("Faults end");
            world.awaitConvergence();
        });
    }

    /**
     * Returns the description of the violation with the lowest seed below {@code seedCount}, if there is one. Threads
     * take the seeds in order, so the result does not depend on their number, and they stop at the first violation.
     */
    public static Optional<String> findViolation(long seedCount) {
        AtomicLong nextSeed = new AtomicLong();
        Queue<Result> failures = new ConcurrentLinkedQueue<>();
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(thread -> {
                    long seed;
                    while (failures.isEmpty() && (seed = nextSeed.getAndIncrement()) < seedCount) {
                        Result result = runSeed(seed, false);
                        if (result.violation().isPresent()) {
                            failures.add(result);
                        }
                    }
                });
        return failures.stream().min(Comparator.comparingLong(Result::seed)).map(Result::describeViolation);
    }

    static Result runScript(long seed, boolean verbose, Consumer<Scheduler> script) {
        Scheduler scheduler = new Scheduler(seed);
        return LogCapture.captureLog(scheduler, verbose, () -> {
            try {
                script.accept(scheduler);
            } catch (RuntimeException error) {
                scheduler.reportViolation(Throwables.getStackTraceAsString(error));
            }
            return new Result(
                    seed,
                    Optional.ofNullable(scheduler.getViolation()),
                    scheduler.getTraceHash(),
                    scheduler.getEventCount(),
                    scheduler.getBranchCounts());
        });
    }
}
