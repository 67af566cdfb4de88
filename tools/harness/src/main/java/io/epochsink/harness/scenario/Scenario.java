package io.epochsink.harness.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.harness.cluster.ClusterOptions.Placement;
import io.epochsink.harness.cluster.Role;
import io.epochsink.tablesim.api.Latency;
import io.epochsink.tablesim.api.StoreMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A scenario with every default resolved. docs/benchmarks.md describes the keys. */
public record Scenario(
        String name,
        String description,
        long seed,
        Duration duration,
        Duration startDelay,
        Duration warmup,
        Duration drainTimeout,
        Duration maxEventAge,
        Cluster cluster,
        Jobs jobs,
        Load load,
        Store store,
        Reader reader,
        List<FaultSpec> faults,
        RandomFaults randomFaults) {
    /** The pool of a cluster whose placement is {@link Placement#POOL}. */
    public static final String POOL_NAME = "bench";

    public Scenario {
        checkArgument(!duration.isZero(), "duration must be positive");
        Duration maxWarmup = duration.dividedBy(2);
        warmup = warmup.compareTo(maxWarmup) > 0 ? maxWarmup : warmup;
        checkArgument(
                load.addedSlices() < jobs.slices(),
                "added_slices is %s, expected fewer than slices",
                load.addedSlices());
        checkArgument(
                (load.addedSlices() > 0)
                        == faults.stream()
                                .anyMatch(fault -> fault.type() == FaultType.ADD_TOPIC
                                        && fault.at().compareTo(duration) < 0),
                "added_slices is %s, and must be positive exactly if an add_topic fault starts within duration",
                load.addedSlices());
        checkArgument(
                load.hasNoisyJob()
                        || faults.stream()
                                .noneMatch(fault -> fault.type().getCategory() == FaultType.Category.NOISY_JOB),
                "noisy_bursts is empty, so there is no noisy job for a fault to act on");
    }

    /**
     * The processes.
     *
     * @param launcher starts the writers and coordinators; empty for that of this installation
     * @param cores how many cores the processes of {@code pinnedRoles} share; 0 for all
     */
    public record Cluster(
            String launcher,
            int coordinators,
            int writerProcesses,
            int compactors,
            Placement placement,
            int cores,
            List<Role> pinnedRoles,
            int standbyWriters,
            long maxLogBytes,
            boolean security,
            List<String> coordinatorArguments,
            List<String> writerArguments) {
        public Cluster {
            checkArgument(coordinators >= 1, "coordinators is %s, expected 1 or more", coordinators);
            checkArgument(writerProcesses >= 1, "writer_processes is %s, expected 1 or more", writerProcesses);
            checkArgument(cores >= 0, "cores is %s, expected 0 or more", cores);
            checkArgument(standbyWriters >= 0, "standby_writers is %s, expected 0 or more", standbyWriters);
        }
    }

    /**
     * The jobs.
     *
     * @param firstTableJobs how many jobs write to the first table, unless all share it
     * @param options further keys of each job's file
     */
    public record Jobs(
            int count,
            boolean sharedTable,
            int firstTableJobs,
            int writers,
            int slices,
            Duration epochInterval,
            ObjectNode options) {
        public Jobs {
            checkArgument(count >= 1, "count is %s, expected 1 or more", count);
            checkArgument(firstTableJobs >= 1, "first_table_jobs is %s, expected 1 or more", firstTableJobs);
        }
    }

    /** Job i gets a share of {@code eventsPerSecond} in proportion to (i + 1) to the power of -{@code jobSkew}. */
    public record Load(
            Source source,
            double eventsPerSecond,
            double jobSkew,
            List<RateChange> rateChanges,
            int hotKeys,
            double hotKeyFraction,
            int idleSlices,
            int payloadBytes,
            int payloadBytesP99,
            double lateEventFraction,
            Duration maxLateness,
            double badRecordFraction,
            Backlog backlog,
            int quietJobs,
            int addedSlices,
            int extraColumns,
            double wrongClockFraction,
            double newKeyFraction,
            List<Burst> noisyBursts) {
        public Load {
            checkArgument(
                    backlog.events() == 0 || source != Source.JSONL, "backlog needs the source generator or kafka");
            checkArgument(
                    addedSlices == 0 || source == Source.KAFKA,
                    "added_slices is %s, which needs the source kafka",
                    addedSlices);
            checkArgument(
                    source != Source.GENERATOR || wrongClockFraction + newKeyFraction == 0,
                    "wrong_clock_fraction and new_key_fraction need the source kafka or jsonl");
        }

        public boolean hasNoisyJob() {
            return !noisyBursts.isEmpty();
        }
    }

    /** The events of all jobs that are scheduled within {@code span} before the start of the load. */
    public record Backlog(long events, Duration span) {
        public Backlog {
            checkArgument(
                    (events == 0) == span.isZero(),
                    "events is %s and span is %s, expected both or neither to be zero",
                    events,
                    span);
        }
    }

    /** In the second from {@code at}, each of the noisy job's two slices gets {@code events}; slice 0 of this type. */
    public record Burst(BurstType type, Duration at, int events) {
        public static final Duration LENGTH = Duration.ofSeconds(1);
    }

    public enum BurstType {
        /** Event times are spread over the last 90 days. */
        BACKFILL,
        /** Each event has a key of its own. */
        NEW_KEYS,
        /** Each event has the key event_time_hour, which Iceberg refuses beside the partition field of that name. */
        INVALID_KEY,
        /** Each event has a key of its own, during a fault that refuses schema changes. */
        REFUSED_KEYS
    }

    public enum Source {
        GENERATOR,
        KAFKA,
        JSONL
    }

    /** From {@code at} on, the rate is {@code factor} times the initial one. */
    public record RateChange(Duration at, double factor) {}

    public record Store(
            StoreMode mode,
            Storage storage,
            LatencySpec commitLatency,
            LatencySpec loadLatency,
            LatencySpec putLatency,
            LatencySpec getLatency,
            double transferMsPerMb,
            double commitMsPerMb,
            double msPerKey) {}

    public enum Storage {
        SIMULATOR,
        MINIO
    }

    public record LatencySpec(Duration median, Duration p99) {
        public LatencySpec {
            checkArgument(median.compareTo(p99) <= 0, "median %s exceeds p99 %s", median, p99);
        }

        public Latency toLatency() {
            return Latency.of(median, p99);
        }

        String formatArgument() {
            return median.toMillis() + "," + p99.toMillis();
        }
    }

    /** A {@code slowScanDelay} of zero means no slow reader, and a {@code statusInterval} of zero no status sampler. */
    public record Reader(boolean concurrent, Duration slowScanDelay, Duration statusInterval, boolean immediateAudit) {}

    /** A {@code meanInterval} of zero means no random faults. */
    public record RandomFaults(Duration meanInterval, Duration maxDuration, List<FaultType> excludedTypes) {}

    /** Returns the arguments that this scenario adds to the writer command, besides its jobs. */
    public List<String> getWriterArguments() {
        List<String> arguments = new ArrayList<>(List.of("--max-log-bytes=" + cluster.maxLogBytes()));
        if (cluster.placement() == Placement.POOL) {
            arguments.add("--pool=" + POOL_NAME);
        }
        arguments.addAll(cluster.writerArguments());
        return arguments;
    }

    /** Returns the arguments of the table-sim command that select this scenario's store. */
    public List<String> getSimulatorArguments() {
        return List.of(
                "--seed=" + seed,
                "--mode=" + store.mode(),
                "--commit-latency=" + store.commitLatency().formatArgument(),
                "--put-latency=" + store.putLatency().formatArgument(),
                "--get-latency=" + store.getLatency().formatArgument(),
                "--load-latency=" + store.loadLatency().formatArgument(),
                "--transfer-ms-per-mb=" + store.transferMsPerMb(),
                "--commit-ms-per-mb=" + store.commitMsPerMb(),
                "--ms-per-key=" + store.msPerKey());
    }
}
