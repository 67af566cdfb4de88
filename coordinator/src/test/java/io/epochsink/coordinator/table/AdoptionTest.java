package io.epochsink.coordinator.table;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.DeadLetterBacklog;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Warehouse;
import io.epochsink.table.api.Watermark;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdoptionTest {
    private static final int SAVED_SLICE_COUNT = 12;
    private static final long FENCE_SNAPSHOT_ID = 7;

    /** A table in which each snapshot has added one epoch of the job. */
    private record View(long epoch) implements TableView {
        @Override
        public long getHeadSnapshotId() {
            return epoch;
        }

        @Override
        public Optional<Watermark> findWatermark(String job) {
            return Optional.of(new Watermark("uuid", epoch, ByteString.EMPTY, "", epoch, 0));
        }

        @Override
        public Optional<TableVersion> findVersion() {
            return Optional.empty();
        }

        @Override
        public TableLayout getLayout(JobSpec spec) {
            return TableLayout.getDefaultInstance();
        }
    }

    /** The test completes each load. Each request would make the head {@link #FENCE_SNAPSHOT_ID}. */
    private static final class ScriptedStore implements Warehouse, TableStore {
        final List<CompletableFuture<TableView>> loads = new ArrayList<>();
        final List<Long> readEpochs = new ArrayList<>();
        String sourceType = "";

        @Override
        public CompletableFuture<TableView> loadTable() {
            CompletableFuture<TableView> load = new CompletableFuture<>();
            loads.add(load);
            return load;
        }

        @Override
        public CompletableFuture<JobPosition> readPosition(Watermark watermark, Checkpoint ancestor) {
            readEpochs.add(watermark.epoch());
            Checkpoint checkpoint = Checkpoint.newBuilder()
                    .setEpoch(watermark.epoch())
                    .addAllEndOffsets(Collections.nCopies(SAVED_SLICE_COUNT, 1L))
                    .build();
            return completedFuture(new JobPosition(checkpoint, List.of(), List.of(), Map.of(0, 77L), sourceType));
        }

        @Override
        public CompletableFuture<SortedMap<String, JobPosition>> readPositions(String table, Set<String> excludedJobs) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<BuildResult> buildRequest(TableView base, List<CommitIntent> intents) {
            return completedFuture(new BuildResult.Built(new CommitRequest() {}, FENCE_SNAPSHOT_ID));
        }

        @Override
        public CompletableFuture<Optional<TableRequest>> createOrValidateTable(JobSpec spec) {
            return completedFuture(Optional.empty());
        }

        @Override
        public TableStore openTable(String table) {
            return this;
        }

        @Override
        public String getDeadLetterTableName() {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<String> createDeadLetterTable() {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<DeadLetterBacklog> readBacklog(CommitIntent.JobDeadLetters job) {
            throw new UnsupportedOperationException();
        }

        @Override
        public MaintenanceStore getMaintenanceStore() {
            return Reflection.newProxy(MaintenanceStore.class, (proxy, method, arguments) -> {
                throw new UnsupportedOperationException();
            });
        }

        @Override
        public CompletableFuture<Optional<String>> findMissingFile(TableView base, CommitIntent.JobEpochs job) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Optional<String>> findMissingLiveFile(TableView view, List<PreparedEpoch> epochs) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<CallOutcome> sendRequest(CommitRequest request) {
            return new CompletableFuture<>();
        }

        @Override
        public CompletableFuture<PreparedEpoch> writeEpoch(CompletedEpoch epoch) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Map<SliceKey, Long>> readLostOffsets(
                JobSpec job, Set<SliceKey> slices, boolean includesEarlierTable) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<OptionalLong> readFileSize(TableLayout layout, String location) {
            throw new AssertionError("A committer does not read file sizes");
        }

        @Override
        public CompletableFuture<Boolean> hasSchemaChanged(JobState job) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> probeUpload(JobState job) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> probeTable(String table, String tableUuid) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }

    private final ManualEventLoop loop = new ManualEventLoop();
    private final ScriptedStore store = new ScriptedStore();
    private final List<JobUpdate> updates = new ArrayList<>();

    /** The counterexample of the mutation {@code ANY_MOVED_HEAD} in {@code models/calls.pml}. */
    @Test
    void oldCommitThatALaggingReplicaShowsLateIsNotTakenForTheFence() {
        startCommitter(SAVED_SLICE_COUNT);
        completeLoad(0, 4);
        completeLoad(1, 4);
        loop.advance(Duration.ofSeconds(2));
        completeLoad(store.loads.size() - 1, 5);
        assertThat(store.readEpochs).isEmpty();

        loop.advance(Duration.ofSeconds(2));
        completeLoad(store.loads.size() - 1, FENCE_SNAPSHOT_ID);
        assertThat(store.readEpochs).containsExactly(FENCE_SNAPSHOT_ID);
    }

    @Test
    void olderViewOfAnOverlappingLoadIsNotTakenForAMovedBranch() {
        startCommitter(SAVED_SLICE_COUNT);
        completeLoad(0, 5);

        // Load 1 hangs, so load 2 starts beside it. The catalog serves load 2, applies epoch 6, and serves load 1.
        loop.advance(Duration.ofMillis(1_500));
        assertThat(store.loads).hasSize(3);
        completeLoad(1, 6);
        completeLoad(2, 5);
        assertThat(store.readEpochs).isEmpty();

        loop.advance(Duration.ofSeconds(2));
        completeLoad(3, 7);
        assertThat(store.readEpochs).containsExactly(7L);
        assertThat(updates.get(0).getAdoptWatermark().getCheckpoint().getEpoch())
                .isEqualTo(7);
        assertThat(updates.get(0).getAdoptWatermark().getFirstLinesHashesMap()).containsEntry(0, 77L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6, 24})
    void jobWithAnotherSliceCountThanTheTablesFails(int sliceCount) {
        startCommitter(sliceCount);
        completeLoad(0, 5);
        completeLoad(1, 5);
        loop.advance(Duration.ofSeconds(2));
        completeLoad(2, FENCE_SNAPSHOT_ID);

        assertThat(updates.get(0).getFailJob()).contains("whose 12 slices differ");
    }

    @ParameterizedTest
    @CsvSource({"application, true", "generator, false", "'', false"})
    void jobFailsIfTheLedgerHasAnotherSourceType(String savedType, boolean isFailed) {
        store.sourceType = savedType;
        startCommitter(SAVED_SLICE_COUNT);
        completeLoad(0, 5);
        completeLoad(1, 5);
        loop.advance(Duration.ofSeconds(2));
        completeLoad(2, FENCE_SNAPSHOT_ID);

        assertThat(updates.get(0).getFailJob().contains("source.type is application, not generator"))
                .isEqualTo(isFailed);
        assertThat(updates.get(0).hasAdoptWatermark()).isEqualTo(!isFailed);
    }

    private void startCommitter(int sliceCount) {
        ReplicatedLog log = record -> {
            updates.addAll(record.getCommitterRecord().getUpdatesList());
            return completedFuture(ApplyResult.getDefaultInstance());
        };
        JobState job = JobState.newBuilder()
                .setSpec(JobSpec.newBuilder()
                        .setFixedSliceCount(sliceCount)
                        .setSource(SourceSpec.newBuilder().setType(sliceCount == 0 ? "kafka" : "generator")))
                .build();
        new TableCommitter(
                        new CommitEnvironment(loop, log, store, CommitSettings.DEFAULTS, new CommitObserver() {}),
                        "db.table",
                        1)
                .onJobStates(List.of(job));
        loop.runDueTasks();
    }

    private void completeLoad(int loadIndex, long epoch) {
        store.loads.get(loadIndex).complete(new View(epoch));
        loop.runDueTasks();
    }
}
