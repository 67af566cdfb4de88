package io.epochsink.harness.part;

import io.epochsink.admin.AdminClient;
import io.epochsink.harness.bench.JobProgress;
import io.epochsink.harness.bench.RecentEpochs;
import io.epochsink.harness.check.ReadingCheck.HealthyStatus;
import io.epochsink.harness.check.Violation;
import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.load.RunPlan;
import io.epochsink.harness.measure.EpochSteps;
import io.epochsink.harness.measure.StorageUsage;
import io.epochsink.harness.reader.SnapshotRecorder;
import io.epochsink.harness.reader.SnapshotRecorder.RecordedSnapshot;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.harness.util.Json;
import io.epochsink.harness.util.Threads;
import io.epochsink.harness.util.WallClock;
import io.epochsink.storage.CatalogOptions;
import io.epochsink.tablesim.api.TableSimClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Records the catalog's side of a run. */
@Command(
        name = "record",
        description = "Follows the tables' snapshots from now until every event is saved, or until drain_timeout after"
                + " the load. Then writes them and the simulator's commit history.")
@SuppressWarnings("NullAway.Init") // picocli sets required options.
public final class RecordCommand implements Callable<Integer> {
    @Mixin
    private final PlanOption planOption = new PlanOption();

    @Mixin
    private final AdminOptions adminOptions = new AdminOptions();

    @Mixin
    private final CatalogOptions catalogOptions = new CatalogOptions();

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "Receives the record.")
    private Path outputFile;

    /**
     * The output.
     *
     * @param deadLetterSnapshots by the name of the main table
     * @param stuckJobs had not saved all their events at {@code endMicros}
     */
    record CatalogRecord(
            List<RecordedSnapshot> snapshots,
            Map<String, RecordedSnapshot> deadLetterSnapshots,
            List<CommitCall> calls,
            List<Violation> stuckJobs,
            Set<HealthyStatus> healthyStatuses,
            StorageUsage storageUsage,
            List<EpochSteps.Sample> stepSamples,
            long endMicros) {}

    @Override
    public Integer call() throws IOException {
        RunPlan plan = planOption.readPlan();
        Map<String, String> catalog = catalogOptions.loadProperties();
        var simulator = new TableSimClient(
                URI.create(Objects.requireNonNull(catalog.get("uri"), "The catalog properties lack 'uri'")));
        try (var access = new TableAccess(catalog, 1);
                AdminClient admin = adminOptions.openClient(Duration.ofSeconds(5))) {
            var progress = new JobProgress(admin, access, plan.createJobLoads());
            CompletableFuture<List<Violation>> stuckJobs = Threads.startCall("progress", () -> {
                progress.printUntilLoadEnd(plan, Duration.ofSeconds(10));
                return progress.waitUntilDrained(plan.scenario().drainTimeout());
            });
            CompletableFuture<RecentEpochs> recentEpochs =
                    Threads.startCall("epoch-sampler", () -> progress.readRecentEpochs(plan));
            CompletableFuture<StorageUsage> storageUsage = Threads.startCall(
                    "storage-sampler",
                    () -> StorageUsage.measureUsage(simulator, plan.getMeasureStartMicros(), plan.getLoadEndMicros())
                            .withInlineBytesPerSecond(recentEpochs.join().inlineBytesPerSecond()));
            List<SnapshotRecorder> recorders = plan.getTables().stream()
                    .map(table -> new SnapshotRecorder(access, table))
                    .toList();
            List<RecordedSnapshot> snapshots = new ArrayList<>();
            boolean isLastPoll;
            long endMicros;
            do {
                isLastPoll = stuckJobs.isDone();
                WallClock.sleepFor(SnapshotRecorder.POLL_INTERVAL);
                // Before the poll, so that every commit up to the end is in a recorded snapshot.
                endMicros = WallClock.getMicros();
                recorders.forEach(recorder -> snapshots.addAll(recorder.pollSnapshots()));
            } while (!isLastPoll);
            Map<String, RecordedSnapshot> deadLetterSnapshots = new TreeMap<>();
            for (String table : plan.getTables()) {
                SnapshotRecorder.findDeadLetterSnapshot(access, table)
                        .ifPresent(snapshot -> deadLetterSnapshots.put(table, snapshot));
            }
            List<CommitCall> calls = HistoryCut.removeLaterCommits(
                    simulator.getHistory(0).stream()
                            .map(CommitCall::fromSimulator)
                            .toList(),
                    snapshots.stream()
                            .map(snapshot -> snapshot.parseSnapshot().snapshotId())
                            .collect(Collectors.toSet()),
                    endMicros);
            Json.writeFile(
                    outputFile,
                    new CatalogRecord(
                            snapshots,
                            deadLetterSnapshots,
                            calls,
                            stuckJobs.join(),
                            progress.getHealthyStatuses(),
                            storageUsage.join(),
                            recentEpochs.join().stepSamples(),
                            endMicros));
            System.out.printf(
                    "%d snapshots, %d stuck jobs%n",
                    snapshots.size(), stuckJobs.join().size());
        }
        return 0;
    }
}
