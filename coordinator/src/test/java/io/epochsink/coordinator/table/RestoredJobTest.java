package io.epochsink.coordinator.table;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.FileIdentities;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.JobUpdate;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.runtime.Alarm;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.JobRequirements;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.SequenceNumber;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Warehouse;
import io.epochsink.table.api.Watermark;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the committer plans for a job whose replicated state and table are of different times. */
class RestoredJobTest {
    private static final String TAKEOVER_ERROR = "job successor has taken over";

    /** {@code lastJob} has committed the table's last epoch. */
    private record View(Map<String, Watermark> watermarks, String lastJob) implements TableView {
        @Override
        public boolean hasEpochSince(String job, String otherJob) {
            return job.equals(lastJob);
        }

        @Override
        public long getHeadSnapshotId() {
            return 1;
        }

        @Override
        public Optional<Watermark> findWatermark(String job) {
            return Optional.ofNullable(watermarks.get(job));
        }

        @Override
        public TableLayout getLayout(JobSpec spec) {
            return TableLayout.getDefaultInstance();
        }

        @Override
        public Optional<TableVersion> findVersion() {
            return Optional.of(new TableVersion(
                    "table",
                    new SequenceNumber(1),
                    1,
                    Map.of(),
                    Map.of(),
                    Map.of(),
                    watermarks,
                    Map.of(),
                    List.of(),
                    0,
                    ""));
        }
    }

    private final ManualEventLoop loop = new ManualEventLoop();
    private final Map<String, Watermark> watermarks = new TreeMap<>();
    private final Map<String, JobPosition> positionsByUuid = new HashMap<>();
    private final List<JobUpdate> updates = new ArrayList<>();
    private final List<CommitIntent> intents = new ArrayList<>();
    private @Nullable RuntimeException readError;
    private boolean isReadHung;
    private String lastJob = "";
    private final CommitContext context = createContext();
    private final EpochPlanner planner = new EpochPlanner(context, (view, plan) -> {}, () -> false);

    /** The job has saved offset 0. */
    @ParameterizedTest
    @CsvSource({"1, 2, true", "5, 6, true", "1, 1, false", "0, 2, false"})
    void resubmittedJobFailsIfAnotherHasTakenOverItsInput(long startOffset, long endOffset, boolean fails) {
        JobState saved = saveJob("job", 0, 1);
        saveJob("successor", startOffset, endOffset);

        JobState submitted = JobState.newBuilder().setSpec(saved.getSpec()).build();
        for (int step = 0; step < 3; step++) {
            planJobs(submitted);
            // The head of the view stands for the adoption's fence.
            context.builtRequests.recordRequest(new BuildResult.Built(new CommitRequest() {}, 1));
        }

        assertThat(getFailure().contains(TAKEOVER_ERROR)).isEqualTo(fails);
        assertThat(updates.stream().anyMatch(JobUpdate::hasAdoptWatermark)).isNotEqualTo(fails);
    }

    @Test
    void resubmittedJobIsNotComparedByTheOffsetsThatARestoreHasRemoved() {
        JobState.Builder ahead = saveJob("job", 0, 100).toBuilder();
        ahead.getCommittedBuilder()
                .setEpoch(2)
                .setDigest(ByteString.copyFromUtf8("lost"))
                .setEndOffsets(0, 300);
        JobState successor = saveJob("successor", 100, 200);
        // The check of another job reads this one's position from the state.
        planJobs(
                ahead.build(),
                JobState.newBuilder().setSpec(successor.getSpec()).build());

        planJobs(JobState.newBuilder().setSpec(ahead.getSpec()).build());

        assertThat(getFailure()).contains(TAKEOVER_ERROR);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredJobCommitsNoPreparedEpochAfterATakeover(boolean isSuccessorInState) {
        JobState job = addPreparedEpoch(saveJob("job", 0, 100));
        JobState successor = saveJob("successor", 100, 200);

        planJobs(isSuccessorInState ? new JobState[] {job, successor} : new JobState[] {job});

        assertThat(intents).noneMatch(CommitIntent.Epochs.class::isInstance);
        assertThat(getFailure()).contains(TAKEOVER_ERROR);
    }

    @Test
    void restoredJobThatIsBehindTheTableFailsAfterATakeover() {
        JobState job = saveJob("job", 0, 100);
        saveJob("successor", 100, 200);

        planJobs(job.toBuilder().clearCommitted().build());

        assertThat(getFailure()).contains(TAKEOVER_ERROR);
    }

    @Test
    void restoredJobWithoutASavedEpochFailsAfterATakeover() {
        JobState job = saveJob("job", 0, 0).toBuilder().clearCommitted().build();
        watermarks.put("job", new Watermark(job.getUuid(), 0, ByteString.EMPTY, "", 0, 0));
        saveJob("successor", 0, 200);

        planJobs(job);

        assertThat(getFailure()).contains(TAKEOVER_ERROR);
    }

    @Test
    void jobContinuesBehindAJobThatRepeatsItsInput() {
        JobState job = addPreparedEpoch(saveJob("job", 0, 100));
        JobState other = saveJob("successor", 150, 200);
        positionsByUuid.put(
                other.getUuid(), new JobPosition(other.getCommitted(), other.getSlicesList(), List.of("job")));

        planJobs(job);

        assertThat(getFailure()).isEmpty();
        assertThat(intents).anyMatch(CommitIntent.Epochs.class::isInstance);
    }

    @Test
    void deposedCommitterCommitsNoPreparedEpochAfterATakeover() {
        JobState job = saveJob("job", 0, 100);
        planOnOwnHead(job);
        saveJob("successor", 100, 200);

        planJobs(addPreparedEpoch(job));

        assertThat(intents).noneMatch(CommitIntent.Epochs.class::isInstance);
        assertThat(getFailure()).contains(TAKEOVER_ERROR);
    }

    @ParameterizedTest
    @CsvSource({"100, true", "200, false"})
    void jobCommitsUnlessALateEpochOfItsPredecessorHasItsRecords(long lateEndOffset, boolean commits) {
        JobState job = saveJob("job", 100, 100);
        JobState deleted = saveJob("deleted", 0, 50);
        planOnOwnHead(job);
        saveJob("deleted", 0, lateEndOffset);
        watermarks.put("deleted", new Watermark(deleted.getUuid(), 2, ByteString.copyFromUtf8("late"), "", 2, 0));

        planJobs(addPreparedEpoch(job));

        assertThat(intents.stream().anyMatch(CommitIntent.Epochs.class::isInstance))
                .isEqualTo(commits);
        assertThat(getFailure().isEmpty()).isEqualTo(commits);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, FileIdentities.MAX_PREFIX_BYTES})
    void fileOfADeletedJobIsNotCommittedAlthoughItWasAdded(int prefixBytes) {
        Slice file = Slice.newBuilder()
                .setName("new.jsonl")
                .setIdentity(FileIdentities.formatIdentity(ByteString.copyFromUtf8("x".repeat(prefixBytes))))
                .build();
        JobState.Builder job = saveJob("job", 0, 100).toBuilder();
        job.getSpecBuilder().getSourceBuilder().setType("jsonl").setOptionsJson("{\"path\": \"/own\"}");
        JobState deleted = saveJob("deleted", 0, prefixBytes);
        positionsByUuid.put(deleted.getUuid(), new JobPosition(deleted.getCommitted(), List.of(file)));
        planOnOwnHead(job.build());

        planJobs(addPreparedEpoch(job.addSlices(file).build()));

        assertThat(intents).noneMatch(CommitIntent.Epochs.class::isInstance);
        assertThat(getFailure()).contains("new.jsonl", "repeats_input_of: [deleted]");
    }

    @ParameterizedTest
    @ValueSource(longs = {77, 78})
    void renamedShortFileOfADeletedJobIsRecognizedByItsFirstLines(long hash) {
        Slice.Builder file =
                Slice.newBuilder().setIdentity(FileIdentities.formatIdentity(ByteString.copyFromUtf8("x")));
        JobState.Builder job = saveJob("job", 0, 100).toBuilder();
        job.getSpecBuilder().getSourceBuilder().setType("jsonl").setOptionsJson("{\"path\": \"/own\"}");
        JobState deleted = saveJob("deleted", 0, 50);
        positionsByUuid.put(
                deleted.getUuid(),
                new JobPosition(
                        deleted.getCommitted(),
                        List.of(file.setName("old.jsonl").build()),
                        List.of(),
                        Map.of(0, 77L)));
        planOnOwnHead(job.build());

        planJobs(addPreparedEpoch(job.addSlices(file.setName("new.jsonl"))
                .putFirstLinesHashes(1, hash)
                .build()));

        assertThat(getFailure().contains("repeats_input_of: [deleted]")).isEqualTo(hash == 77);
        assertThat(intents.stream().anyMatch(CommitIntent.Epochs.class::isInstance))
                .isEqualTo(hash != 77);
    }

    @ParameterizedTest
    @ValueSource(longs = {77, 78})
    void unreadFileIsComparedWithTheSuccessorsByItsFirstLines(long successorHash) {
        Slice.Builder file = Slice.newBuilder().setName("a.jsonl.gz");
        JobState job = saveJob("job", 0, 0).toBuilder()
                .setSlices(0, file.setIdentity("2000:a"))
                .putFirstLinesHashes(0, 77)
                .build();
        JobState successor = saveJob("successor", 0, 100);
        positionsByUuid.put(
                successor.getUuid(),
                new JobPosition(
                        successor.getCommitted(),
                        List.of(file.setIdentity("4096:b").build()),
                        List.of(),
                        Map.of(0, successorHash)));

        planJobs(job);

        assertThat(getFailure().contains(TAKEOVER_ERROR)).isEqualTo(successorHash == 77);
    }

    /** The two jobs have found the file at different lengths. The other job has saved only what follows this one's offset. */
    @Test
    void fileThatAJobContinuesAfterARollbackIsComparedByItsFirstLines() {
        Slice.Builder file = Slice.newBuilder().setName("a.jsonl");
        JobState job = saveJob("job", 0, 100).toBuilder()
                .setSlices(0, file.setIdentity("100:a"))
                .putFirstLinesHashes(0, 77)
                .build();
        JobState successor = saveJob("successor", 100, 200);
        positionsByUuid.put(
                successor.getUuid(),
                new JobPosition(
                        successor.getCommitted(),
                        List.of(file.setIdentity("90:b").setStartOffset(100).build()),
                        List.of(),
                        Map.of(0, 77L)));

        planJobs(job);

        assertThat(getFailure()).contains(TAKEOVER_ERROR);
    }

    @Test
    void jobWithoutSlicesContinuesBesideADeletedJob() {
        JobState job =
                saveJob("job", 0, 0).toBuilder().clearCommitted().clearSlices().build();
        watermarks.put("job", new Watermark(job.getUuid(), 0, ByteString.EMPTY, "", 0, 0));
        saveJob("deleted", 0, 100);

        planJobs(job);

        assertThat(planner.describeDelay()).isEmpty();
        assertThat(getFailure()).isEmpty();
    }

    @Test
    void jobWaitsWhileTheRecordOfItsSuccessorIsTruncated() {
        JobState job = addPreparedEpoch(saveJob("job", 0, 100));
        saveJob("successor", 100, 200);
        readError = new IllegalStateException("The job record is not JSON", new InvalidJobException("end of input"));

        planJobs(job);
        readError = null;
        loop.advance(Duration.ofSeconds(2));
        planJobs(job);

        assertThat(intents).noneMatch(CommitIntent.Epochs.class::isInstance);
        assertThat(getFailure()).contains(TAKEOVER_ERROR);
    }

    @ParameterizedTest
    @CsvSource({"100, true", "200, false"})
    void jobIsComparedWithAnUnfinishedDeletionWithoutARead(long deletedEndOffset, boolean commits) {
        JobState job = saveJob("job", 100, 100);
        planOnOwnHead(job);
        planner.setDeletions(Map.of(1L, saveJob("deleted", 0, deletedEndOffset)));
        isReadHung = true;

        planJobs(addPreparedEpoch(job));
        planner.setDeletions(Map.of());
        planJobs(addPreparedEpoch(job));

        assertThat(intents.stream().anyMatch(CommitIntent.Epochs.class::isInstance))
                .isEqualTo(commits);
        assertThat(getFailure().isEmpty()).isEqualTo(commits);
    }

    @ParameterizedTest
    @CsvSource({
        "job, false, false, true",
        "job, true, false, true",
        "job, false, true, false",
        "deleted, false, false, false"
    })
    void unreadableJobIsSkippedOnlyIfAnEpochWithTheSameSlicesHasFollowedIt(
            String lastCommitter, boolean isHung, boolean hasNewSlice, boolean commits) {
        JobState.Builder job = saveJob("job", 100, 200).toBuilder();
        saveJob("deleted", 0, 100);
        lastJob = lastCommitter;
        isReadHung = isHung;
        readError = isHung ? null : new IllegalStateException("Access denied");
        if (hasNewSlice) {
            job.addSlicesBuilder().setName("t-1");
        }

        planJobs(addPreparedEpoch(job.build()));
        loop.advance(Duration.ofSeconds(3));
        planJobs(addPreparedEpoch(job.build()));

        assertThat(intents.stream().anyMatch(CommitIntent.Epochs.class::isInstance))
                .isEqualTo(commits);
        assertThat(getFailure()).isEmpty();
    }

    /** The deleted job has committed last, and has read none of this job's offsets. */
    @Test
    void jobWithoutALaterEpochCommitsBesideAnUnreadableDeletedJob() {
        JobState job = addPreparedEpoch(saveJob("job", 100, 200));
        saveJob("deleted", 0, 100);
        lastJob = "deleted";
        readError = new IllegalStateException("Access denied");

        for (int second = 0; second < 10; second++) {
            planJobs(job);
            loop.advance(Duration.ofSeconds(1));
        }

        assertThat(getFailure()).isEmpty();
        KnownIssue.expectFailure(
                "A deleted job's record or last ledger entry is unreadable",
                () -> assertThat(intents).anyMatch(CommitIntent.Epochs.class::isInstance));
    }

    @Test
    void jobOutlastsLoadsThatAreStaleForAMinute() {
        JobState.Builder job = saveJob("job", 0, 100).toBuilder();
        job.getCommittedBuilder().setEpoch(2);

        for (int second = 0; second < 60; second++) {
            context.loader.startRequestedLoad();
            loop.advance(Duration.ofSeconds(1));
            planJobs(job.build());
        }

        KnownIssue.expectFailure(
                "The catalog serves only loads that are over 20 s stale",
                () -> assertThat(getFailure()).isEmpty());
    }

    /** The committer then knows that {@code job} is not restored state. */
    private void planOnOwnHead(JobState job) {
        context.builtRequests.recordRequest(new BuildResult.Built(new CommitRequest() {}, 1));
        planJobs(job);
        assertThat(getFailure()).isEmpty();
    }

    /** Gives the table one epoch of the job, with a range of partition t-0, and returns the job's state after it. */
    private JobState saveJob(String name, long startOffset, long endOffset) {
        JobState job = JobState.newBuilder()
                .setSpec(JobSpec.newBuilder()
                        .setName(name)
                        .setSource(SourceSpec.newBuilder().setType("kafka")))
                .setUuid(name + "-uuid")
                .setAdopted(true)
                .addSlices(Slice.newBuilder().setName("t-0").setStartOffset(startOffset))
                .setCommitted(Checkpoint.newBuilder()
                        .setEpoch(1)
                        .setDigest(ByteString.copyFromUtf8(name))
                        .addEndOffsets(endOffset))
                .build();
        watermarks.put(name, new Watermark(job.getUuid(), 1, job.getCommitted().getDigest(), "", 1, 0));
        positionsByUuid.put(job.getUuid(), new JobPosition(job.getCommitted(), job.getSlicesList()));
        lastJob = name;
        return job;
    }

    private static JobState addPreparedEpoch(JobState job) {
        return job.toBuilder()
                .addPrepared(PreparedEpoch.newBuilder()
                        .setPreviousDigest(job.getCommitted().getDigest())
                        .setCheckpoint(Checkpoint.newBuilder().setEpoch(2)))
                .build();
    }

    private void planJobs(JobState... jobs) {
        planner.setJobs(List.of(jobs));
        for (int pass = 0; pass < 3; pass++) {
            planner.planIntent(new View(new TreeMap<>(watermarks), lastJob)).ifPresent(intents::add);
            loop.advance(Duration.ofMillis(10));
        }
    }

    private String getFailure() {
        return updates.stream()
                .filter(update -> update.getJob().equals("job") && update.hasFailJob())
                .map(JobUpdate::getFailJob)
                .findFirst()
                .orElse("");
    }

    /** Calls other than loads, the reads of positions and the table's validation never complete. */
    private CommitContext createContext() {
        TableStore store =
                Reflection.newProxy(TableStore.class, (proxy, method, arguments) -> switch (method.getName()) {
                    case "readRequirements" -> completedFuture(JobRequirements.NONE);
                    case "loadTable" -> completedFuture(new View(new TreeMap<>(watermarks), lastJob));
                    case "checkDecoding" -> completedFuture(Optional.empty());
                    case "recordActivation", "storeFirstDecoding" -> completedFuture(null);
                    case "readSavedPosition" ->
                        readError != null
                                ? CompletableFuture.failedFuture(readError)
                                : isReadHung
                                        ? new CompletableFuture<>()
                                        : completedFuture(positionsByUuid.get(((Watermark) arguments[2]).jobUuid()));
                    case "readPosition" -> completedFuture(positionsByUuid.get(((Watermark) arguments[0]).jobUuid()));
                    case "findMissingLedgerFile" -> completedFuture(Optional.empty());
                    case "getMaintenanceStore" ->
                        Reflection.newProxy(
                                MaintenanceStore.class, (unused, call, values) -> new CompletableFuture<>());
                    default -> new CompletableFuture<>();
                });
        Warehouse warehouse =
                Reflection.newProxy(Warehouse.class, (proxy, method, arguments) -> switch (method.getName()) {
                    case "openTable" -> store;
                    case "createOrValidateTable" -> completedFuture(Optional.empty());
                    default -> new CompletableFuture<>();
                });
        ReplicatedLog log = record -> {
            updates.addAll(record.getCommitterRecord().getUpdatesList());
            return completedFuture(ApplyResult.getDefaultInstance());
        };
        CommitEnvironment environment =
                new CommitEnvironment(loop, log, warehouse, CommitSettings.DEFAULTS, new CommitObserver() {});
        return new CommitContext(environment, "db.table", 1, new Alarm(loop, () -> {}));
    }
}
