package io.epochsink.coordinator.table.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import io.epochsink.runtime.Alarm;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.MaintenanceStore.LiveManifest;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.SequenceNumber;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scheduler keeps workers busy at the load of a fleet, in simulated time. A task takes a fixed time for each row. */
class RewriteThroughputTest {
    private static final MaintenanceSettings.Rewrites SETTINGS =
            MaintenanceSettings.parseProperties(Map.of()).rewrites();
    private static final long ROWS_PER_SECOND = 2_000_000;
    private static final int JOB_COUNT = 60;
    private static final long BYTES_PER_ROW = 250;
    private static final long MERGE_NANOS_PER_ROW = 4_000;

    private final ManualEventLoop loop = new ManualEventLoop();
    /** Oldest first. */
    private final List<LiveManifest> head = new ArrayList<>();

    private long sequenceNumber;
    private long manifestCount;
    private long finalRowCount;
    private int filesPerEpoch = 15;
    private boolean hasLargeFiles;
    private long finalNanosPerRow = 20_000;
    private long mergeTaskCount;
    private long mergedRowCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backlogOfTenMinutesIsGoneInTwelveWithTwiceTheNeededThreads(boolean hasLargeFiles) {
        this.hasLargeFiles = hasLargeFiles;
        filesPerEpoch = hasLargeFiles ? 15 : 150;
        IntStream.range(0, 600).forEach(second -> commitEpochs(ROWS_PER_SECOND));

        runSeconds(createScheduler(2), 720);

        assertThat(sequenceNumber - finalRowCount / ROWS_PER_SECOND)
                .as("seconds of rows that are not final")
                .isLessThan(75);
    }

    @Test
    void largeFilesGoDirectlyToTheFinalEncoding() {
        hasLargeFiles = true;
        finalNanosPerRow = 2_500;
        RewriteScheduler scheduler = createScheduler(2);

        for (int second = 0; second < 300; second++) {
            runSeconds(scheduler, 1);
            assertThat(head.stream()
                            .filter(manifest -> manifest.level() < CompactionStage.FINAL.getLevel())
                            .mapToLong(manifest -> ManifestCounts.countLiveFiles(manifest.info()))
                            .sum())
                    .isLessThan(10_000);
        }

        assertThat(mergeTaskCount).isZero();
    }

    @Test
    void backlogMergesOnlyManifests() {
        RewriteScheduler scheduler = createScheduler(0.5);

        runSeconds(scheduler, 260);

        assertThat(mergedRowCount).isZero();
        assertThat(head).hasSizeLessThan(1_200);
    }

    /** Compactors that share their cores accept every task, and finish it late. */
    @Test
    void slowTasksOnFreeThreadsKeepTheManifestListShort() {
        hasLargeFiles = true;
        finalNanosPerRow = 50_000;
        RewriteScheduler scheduler = createScheduler(2);

        int maxManifestCount = 0;
        for (int second = 0; second < 300; second++) {
            runSeconds(scheduler, 1);
            maxManifestCount = Math.max(maxManifestCount, head.size());
        }

        assertThat(maxManifestCount).isLessThan(1_500);
        assertThat(mergedRowCount).isZero();
        assertThat(finalRowCount).isGreaterThan(170 * ROWS_PER_SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 20})
    void rewritesAreCommittedWhenRequestsAreFurtherApartThanAVerificationLasts(int commitSeconds) {
        RewriteScheduler scheduler = createScheduler(2);

        for (int request = 0; request < 30; request++) {
            runSeconds(scheduler, 1);
            TableView view = createView();
            for (int second = 1; second < commitSeconds; second++) {
                scheduler.advanceState(view, SETTINGS);
                loop.advance(Duration.ofSeconds(1));
            }
        }

        assertThat(finalRowCount).isGreaterThanOrEqualTo(15 * ROWS_PER_SECOND);
    }

    /** The workers have {@code threadRatio} times the threads that the final encoding needs. */
    private RewriteScheduler createScheduler(double threadRatio) {
        int threadCount = (int) (threadRatio * ROWS_PER_SECOND * finalNanosPerRow / 1_000_000_000);
        MaintenanceStore store =
                Reflection.newProxy(MaintenanceStore.class, (proxy, method, arguments) -> switch (method.getName()) {
                    case "getRewriteCapacity" -> 2 * threadCount;
                    case "readManifests" -> CompletableFuture.completedFuture(List.copyOf(Lists.reverse(head)));
                    case "runRewrite" -> runTask((RewriteTask) arguments[1]);
                    case "listRewrites" -> CompletableFuture.completedFuture(List.of());
                    default -> CompletableFuture.completedFuture(true);
                });
        return new RewriteScheduler(
                new PlannerContext("db.table", loop, new Alarm(loop, () -> {}), store), new RewriteLeases(loop));
    }

    private void runSeconds(RewriteScheduler scheduler, int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            scheduler
                    .findIntent(SETTINGS)
                    .ifPresent(intent -> commitRewrites(((CommitIntent.Rewrites) intent).rewrites()));
            commitEpochs(ROWS_PER_SECOND);
            TableView view = createView();
            for (int step = 0; step < 4; step++) {
                scheduler.advanceState(view, SETTINGS);
                loop.advance(Duration.ofMillis(250));
            }
        }
    }

    private TableView createView() {
        TableVersion version = new TableVersion(
                "uuid",
                new SequenceNumber(sequenceNumber),
                1,
                Map.of(
                        1L,
                        new SnapshotInfo(
                                1,
                                -1,
                                new SequenceNumber(sequenceNumber),
                                0,
                                SnapshotInfo.Origin.OWN,
                                "",
                                Map.of("total-files-size", Long.toString(BYTES_PER_ROW), "total-records", "1"),
                                false)),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                List.of(),
                1,
                "");
        return Reflection.newProxy(
                TableView.class,
                (proxy, method, arguments) -> method.getName().equals("equals") ? proxy == arguments[0] : version);
    }

    private void commitEpochs(long rowCount) {
        sequenceNumber++;
        for (int job = 0; job < JOB_COUNT; job++) {
            head.add(new LiveManifest(
                    createManifest()
                            .setAddedFileCount(filesPerEpoch)
                            .setAddedRowCount(rowCount / JOB_COUNT)
                            .build(),
                    0,
                    true));
        }
    }

    private void commitRewrites(List<Rewrite> rewrites) {
        Set<String> live = Rewrite.getLocations(Lists.transform(head, LiveManifest::info));
        Set<String> removed = new HashSet<>();
        for (Rewrite rewrite : rewrites) {
            Set<String> inputs = Rewrite.getLocations(rewrite.task().getInputsList());
            if (live.containsAll(inputs)) {
                removed.addAll(inputs);
                ManifestInfo output = rewrite.result().getLiveFiles(0);
                head.add(new LiveManifest(output, rewrite.task().getLevel(), true));
                finalRowCount += CompactionStage.isMerge(rewrite.task()) ? 0 : output.getAddedRowCount();
            }
        }
        head.removeIf(manifest -> removed.contains(manifest.info().getLocation()));
    }

    /** The snapshot id of a manifest is 1 if it lists final files, which a task keeps. */
    private CompletableFuture<RewriteResult> runTask(RewriteTask task) {
        long rowCount = task.getInputsList().stream()
                .mapToLong(ManifestCounts::countLiveRows)
                .sum();
        boolean isMerge = CompactionStage.isMerge(task);
        mergeTaskCount += isMerge ? 1 : 0;
        ManifestInfo.Builder output = createManifest()
                .setSnapshotId(isMerge ? 0 : 1)
                .setMinSequenceNumber(task.getInputsList().stream()
                        .mapToLong(ManifestInfo::getMinSequenceNumber)
                        .min()
                        .orElseThrow());
        if (task.getInputs(0).getSnapshotId() == 1 || (isMerge && (hasLargeFiles || task.getKeepsFiles()))) {
            output.setExistingRowCount(rowCount).setExistingFileCount((int) task.getInputsList().stream()
                    .mapToLong(ManifestCounts::countLiveFiles)
                    .sum());
        } else {
            output.setAddedRowCount(rowCount).setAddedFileCount(1);
            mergedRowCount += isMerge ? rowCount : 0;
        }
        CompletableFuture<RewriteResult> result = new CompletableFuture<>();
        loop.schedule(
                Duration.ofMillis(300)
                        .plusNanos(output.getAddedRowCount() * (isMerge ? MERGE_NANOS_PER_ROW : finalNanosPerRow)),
                () -> {
                    result.complete(RewriteResult.newBuilder()
                            .addLiveFiles(output)
                            .setAddedBytes(output.getAddedRowCount() * BYTES_PER_ROW)
                            .build());
                });
        return result;
    }

    private ManifestInfo.Builder createManifest() {
        return ManifestInfo.newBuilder()
                .setLocation("manifest-" + manifestCount++)
                .setSizeBytes(10_000)
                .setSequenceNumber(sequenceNumber)
                .setMinSequenceNumber(sequenceNumber);
    }
}
