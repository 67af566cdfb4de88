package io.epochsink.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochsink.protocol.v1.AlterJob;
import io.epochsink.simulation.check.TablePair;
import io.epochsink.simulation.runtime.LogCapture;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.SimulatedTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: random faults under load, then none, and every job must save all its records and publish its dead letters. */
public final class Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);
    private static final Duration FAULT_PERIOD = Duration.ofSeconds(30);

    /** The share of the runs in which one job misbehaves, and nothing else fails. */
    private static final double JOB_FAULT_PROBABILITY = 0.1;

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
            boolean hasJobFault = scheduler.drawChance(JOB_FAULT_PROBABILITY);
            int jobCount = scheduler.drawElement(hasJobFault ? List.of(2, 3) : List.of(1, 1, 2, 3));
            World world = new World(scheduler, Configuration.drawConfiguration(scheduler, jobCount, !hasJobFault));
            LOG.info("{}", world.configuration);
            world.start();
            if (hasJobFault) {
                new JobFaultInjector(world, scheduler.drawElement(world.configuration.jobs()))
                        .injectFault(scheduler.drawElement(List.of(JobFault.values())), FAULT_PERIOD);
            } else {
                FaultInjector faults = new FaultInjector(world);
                faults.injectFaults(faults.drawFaultKinds(), FAULT_PERIOD);
            }
            LOG.info("Faults end");
            finishRun(world);
        });
    }

    /**
     * Returns the description of the first violation that contains {@code pattern} among the seeds below {@code
     * seedCount}, in cyclic order from {@code firstSeed}. Runs of later seeds are then interrupted, because a run that
     * makes no progress can take minutes.
     */
    public static Optional<String> findViolation(long firstSeed, long seedCount, Pattern pattern) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        ExecutorService executor = Executors.newFixedThreadPool(coreCount);
        try {
            Queue<Future<Result>> runs = new ArrayDeque<>();
            for (long index = 0; index < seedCount; index++) {
                // Most searches end within a few seeds, so the number of speculative runs grows with the search.
                while (runs.size() <= Math.min(index / 2, 2L * coreCount) && index + runs.size() < seedCount) {
                    long seed = (firstSeed + index + runs.size()) % seedCount;
                    runs.add(executor.submit(() -> runSeed(seed, false)));
                }
                Result result = requireNonNull(Futures.getUnchecked(runs.remove()));
                if (result.violation().filter(pattern.asPredicate()).isPresent()) {
                    return Optional.of(result.describeViolation());
                }
            }
            return Optional.empty();
        } finally {
            executor.shutdownNow();
            Uninterruptibles.awaitTerminationUninterruptibly(executor);
        }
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

    /** The longer endings each have a share of the runs. */
    private static void finishRun(World world) {
        world.stopSources();
        TablePair tables = world.scheduler.drawElement(world.tableCheckers).getTables();
        double ending = world.scheduler.getRandom().nextDouble();
        if (ending < 0.1) {
            deleteJobsBeforePublication(world, tables.deadLetters());
            return;
        }
        if (ending < 0.25) {
            new CatalogRestore(world).runRandomRestore(tables);
        }
        world.awaitConvergence();
        if (ending < 0.45) {
            LOG.info("The garbage must be removed");
            world.awaitGarbageRemoval();
        }
    }

    private static void deleteJobsBeforePublication(World world, SimulatedTable deadLetters) {
        deadLetters.setDroppingAll(true);
        world.awaitSavedRecords();
        LOG.info("The jobs are deleted");
        new TreeMap<>(world.getLog().getState().getJobsMap())
                .forEach((name, job) ->
                        world.alterJob(AlterJob.newBuilder().setJob(name).setDelete(job.getUuid())));
        world.runFor(world.scheduler.drawDuration(100, 10_000));
        deadLetters.setDroppingAll(false);
        world.awaitDeadLetters();
    }
}
