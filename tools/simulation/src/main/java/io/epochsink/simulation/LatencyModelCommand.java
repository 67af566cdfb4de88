package io.epochsink.simulation;

import io.epochsink.coordinator.job.context.JobSettings;
import io.epochsink.coordinator.node.NodeSettings;
import io.epochsink.coordinator.table.CommitSettings;
import io.epochsink.coordinator.table.HedgingMode;
import io.epochsink.protocol.v1.BadRecordPolicy;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.store.StoreProfile;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares commit scheduling policies on the production state machines, with no faults and no CPU cost. */
@Command(
        name = "latency",
        description = "Prints the freshness of each commit scheduling policy in simulated time, pooled over seeds.",
        showDefaultValues = true)
final class LatencyModelCommand implements Callable<Integer> {
    private static final String TABLE = "events";
    private static final Duration START_UP = Duration.ofSeconds(15);
    private static final Duration RUN_LENGTH = Duration.ofMinutes(10);
    private static final Duration EXTERNAL_RETRY_DELAY = Duration.ofMillis(100);
    private static final double TOTAL_RECORDS_PER_SECOND = 60;

    @Option(names = "--jobs", description = "Jobs that share the table.")
    private int jobCount = 1;

    @Option(names = "--median-ms", description = "The median latency of a commit call.")
    private long medianMillis = 300;

    @Option(names = "--p99-ms", description = "The p99 latency of a commit call.")
    private long p99Millis = 2_000;

    @Option(names = "--serialized", description = "The table serves one commit call at a time.")
    private boolean serialized;

    @Option(names = "--swap-last", description = "A request is applied at the end of its call, not within it.")
    private boolean swapsLast;

    @Option(names = "--max-snapshots-per-request", description = "As in the job file.")
    private int maxSnapshotsPerRequest = 1;

    @Option(names = "--external-commit-interval-s", description = "How often another client commits; 0 for never.")
    private long externalIntervalSeconds = 0;

    @Option(
            names = "--staging-ms",
            arity = "2",
            paramLabel = "MEDIAN P99",
            hideParamSyntax = true,
            description = "The time from an epoch's close until it is prepared, drawn for each job.")
    private List<Long> stagingMillis = List.of();

    @Option(names = "--seeds", description = "Runs of ten minutes for each policy.")
    private int seedCount = 12;

    /** The measurements of one run. */
    private static final class Samples {
        final LongStream.Builder freshnessNanos = LongStream.builder();
        long callCount;
        long loadCount;
        long externalCallCount;
        long externalCommitCount;
    }

    @Override
    public Integer call() {
        System.out.println("hedging   polling  p50 (s)  p99 (s)  commit calls/s  reads/s  calls per external commit");
        for (HedgingMode hedging : HedgingMode.values()) {
            for (boolean polling : List.of(false, true)) {
                CommitSettings settings =
                        new CommitSettings(hedging, polling, CommitSettings.DEFAULTS.idleLoadInterval());
                printRow(
                        settings,
                        IntStream.range(0, seedCount)
                                .parallel()
                                .mapToObj(seed -> measureRun(seed, settings))
                                .toList());
            }
        }
        return 0;
    }

    private void printRow(CommitSettings settings, List<Samples> runs) {
        long[] freshness =
                runs.stream().flatMapToLong(run -> run.freshnessNanos.build()).toArray();
        Arrays.sort(freshness);
        double seconds = (double) seedCount * RUN_LENGTH.toSeconds();
        System.out.printf(
                "%-9s %-7s %8.2f %8.2f %15.2f %8.2f %26.2f%n",
                settings.hedging(),
                settings.pollDuringCalls(),
                freshness[freshness.length / 2] / 1e9,
                freshness[(int) (freshness.length * 0.99)] / 1e9,
                runs.stream().mapToLong(run -> run.callCount).sum() / seconds,
                runs.stream().mapToLong(run -> run.loadCount).sum() / seconds,
                runs.stream().mapToDouble(run -> run.externalCallCount).sum()
                        / Math.max(
                                1,
                                runs.stream()
                                        .mapToLong(run -> run.externalCommitCount)
                                        .sum()));
    }

    private Samples measureRun(long seed, CommitSettings settings) {
        Samples samples = new Samples();
        Simulation.Result result = Simulation.runScript(seed, false, scheduler -> {
            World world = new World(scheduler, createConfiguration(settings));
            if (!stagingMillis.isEmpty()) {
                world.stagingProfile = createProfile(stagingMillis.get(0), stagingMillis.get(1));
            }
            world.start();
            world.runFor(START_UP);
            SimulatedTable table = world.getTable(TABLE);
            long startCallCount = table.getCallCount();
            long startLoadCount = table.getLoadCount();
            world.checkers.values().forEach(checker -> checker.setFreshnessRecorder(samples.freshnessNanos));
            if (externalIntervalSeconds > 0) {
                commitExternally(scheduler, table, samples);
            }
            world.runFor(RUN_LENGTH);
            samples.callCount = table.getCallCount() - startCallCount;
            samples.loadCount = table.getLoadCount() - startLoadCount;
            world.awaitConvergence();
        });
        if (result.violation().isPresent()) {
            throw new IllegalStateException(
                    "Seed " + seed + " " + result.violation().get());
        }
        return samples;
    }

    private void commitExternally(Scheduler scheduler, SimulatedTable table, Samples samples) {
        samples.externalCallCount++;
        table.getExternalClient().appendRow(applied -> {
            samples.externalCommitCount += applied ? 1 : 0;
            scheduler.schedule(
                    applied ? Duration.ofSeconds(externalIntervalSeconds) : EXTERNAL_RETRY_DELAY,
                    () -> commitExternally(scheduler, table, samples));
        });
    }

    private StoreProfile createProfile(long median, long p99) {
        return new StoreProfile(Duration.ofMillis(median), Duration.ofMillis(p99), serialized, swapsLast);
    }

    private Configuration createConfiguration(CommitSettings settings) {
        List<JobSpec> jobs = IntStream.range(0, jobCount)
                .mapToObj(index -> JobSpec.newBuilder()
                        .setName("job" + index)
                        .setTable(TABLE)
                        .setWriterCount(1)
                        .setMinWriterCount(1)
                        .setFixedSliceCount(1)
                        .setEpochIntervalMs(1_000)
                        .setBadRecordPolicy(BadRecordPolicy.BAD_RECORD_POLICY_FAIL)
                        .setMaxSnapshotsPerRequest(maxSnapshotsPerRequest)
                        .build())
                .toList();
        return new Configuration(
                3,
                1,
                1,
                jobs,
                1,
                1,
                1,
                0,
                TOTAL_RECORDS_PER_SECOND / jobCount,
                1,
                1 << 20,
                Duration.ofMillis(8),
                createProfile(medianMillis, p99Millis),
                new NodeSettings(NodeSettings.DEFAULTS.sessionTimeout(), JobSettings.DEFAULTS, settings));
    }
}
