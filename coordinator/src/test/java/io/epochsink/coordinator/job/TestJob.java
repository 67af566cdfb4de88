package io.epochsink.coordinator.job;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.epochsink.coordinator.job.budget.ReportMemory;
import io.epochsink.coordinator.job.context.FailureTimes;
import io.epochsink.coordinator.job.context.JobEnvironment;
import io.epochsink.coordinator.job.context.JobObserver;
import io.epochsink.coordinator.job.context.JobSettings;
import io.epochsink.coordinator.job.context.WriterStream;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.Transition;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.FailJob;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Join;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.TableRequest;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.table.api.CompletedEpoch;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.Warehouse;
import io.epochsink.testing.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A job of four slices whose writers "a" and "b" are aligned, with epoch 1 closed. Nothing commits its epochs. */
public final class TestJob implements Warehouse {
    /** The limit of the replicated log. */
    private static final int MAX_RECORD_BYTES = 4_000_000;

    /** A process with one writer. */
    public final class WriterProcess implements WriterStream {
        final List<CoordinatorMessage> received = new ArrayList<>();
        private final String writerId;

        WriterProcess(String writerId) {
            this.writerId = writerId;
        }

        @Override
        public String getProcessId() {
            return toString();
        }

        @Override
        public boolean needsPageVerification() {
            return needsPageVerification;
        }

        @Override
        public String getDescription() {
            return writerId;
        }

        @Override
        public void send(CoordinatorMessage message) {
            received.add(message);
        }

        void sendMessage(WriterMessage message) {
            coordinator.onMessage(this, message);
            loop.runDueTasks();
        }

        public void sendJoin(long sequence) {
            sendMessage(WriterMessage.newBuilder()
                    .setJoin(Join.newBuilder().setWriterId(writerId).setSequence(sequence))
                    .build());
        }

        public void sendReport(Report.Builder report) {
            sendMessage(WriterMessage.newBuilder().setReport(report).build());
        }

        void sendFailJob(String reason) {
            sendMessage(WriterMessage.newBuilder()
                    .setFailJob(FailJob.newBuilder()
                            .setWriterId(writerId)
                            .setRound(getJob().getRound())
                            .setReason(reason))
                    .build());
        }

        /** Returns a valid report of epoch 1, with ten records of each slice in one file. */
        public Report.Builder createReport() {
            Align align = received.stream()
                    .filter(CoordinatorMessage::hasAlign)
                    .findFirst()
                    .orElseThrow()
                    .getAlign();
            WriterAssignment assignment = align.getAssignments(0);
            Report.Builder report = Report.newBuilder()
                    .setWriterId(writerId)
                    .setRound(align.getRound())
                    .setEpoch(1)
                    .addFiles(StagedFile.newBuilder()
                            .setName(
                                    new StagedFileNames(align.getRound(), 1, assignment.getMemberIndex()).createName(7))
                            .setSizeBytes(100)
                            .setRowCount(10L * assignment.getSlicesCount()));
            for (int slice : assignment.getSlicesList()) {
                report.addRanges(
                        SliceRange.newBuilder().setSlice(slice).setEndOffset(15).setRecordCount(10));
            }
            return report;
        }

        List<Refusal> listRefusals() {
            return received.stream()
                    .filter(CoordinatorMessage::hasRefusal)
                    .map(CoordinatorMessage::getRefusal)
                    .toList();
        }
    }

    final ManualEventLoop loop = new ManualEventLoop();
    /** Models a record of the committer that precedes the next one of the coordinator. */
    Consumer<JobState.Builder> changeBeforeNextRecord = unused -> {};

    /** A round's assignment is not applied until this completes. */
    CompletableFuture<Void> assignmentDelay = CompletableFuture.completedFuture(null);

    final List<CompletedEpoch> writtenEpochs = new ArrayList<>();
    final List<Map.Entry<Long, List<Long>>> abandonedEpochs = new ArrayList<>();
    CompletableFuture<Void> abandonmentUpload = CompletableFuture.completedFuture(null);
    final CompletableFuture<Boolean> schemaCheck = new CompletableFuture<>();
    final CompletableFuture<Void> uploadProbe = new CompletableFuture<>();
    public final ReportMemory reportMemory = new ReportMemory(JobSettings.DEFAULTS.reportMemoryBytes());
    Function<String, CompletableFuture<OptionalLong>> fileSizeReader =
            location -> CompletableFuture.completedFuture(OptionalLong.of(100));
    CompletableFuture<SortedMap<String, JobPosition>> positions = CompletableFuture.completedFuture(new TreeMap<>());
    private final boolean needsPageVerification;
    final CompletableFuture<Void> pageVerification = new CompletableFuture<>();
    CompletableFuture<Map<SliceKey, Long>> lostOffsets = CompletableFuture.completedFuture(Map.of());
    public final WriterProcess first = new WriterProcess("a");
    public final WriterProcess second = new WriterProcess("b");
    private ClusterState state = ClusterTransitions.INITIAL_STATE.toBuilder()
            .setLastTerm(1)
            .putJobs(
                    "job",
                    JobState.newBuilder()
                            .setAdopted(true)
                            .setVerifiedTerm(1)
                            .setOwner(Ownership.newBuilder().setTerm(1))
                            .setSpec(JobSpec.newBuilder()
                                    .setName("job")
                                    .setWriterCount(2)
                                    .setMinWriterCount(1)
                                    .setFixedSliceCount(4)
                                    .setEpochIntervalMs(1_000)
                                    .setMaxSnapshotsPerRequest(1))
                            .build())
            .build();
    private final JobEnvironment environment = new JobEnvironment(
            loop,
            this::appendRecord,
            this,
            JobSettings.DEFAULTS,
            new JobObserver() {},
            reportMemory,
            new FailureTimes());
    final JobCoordinator coordinator = new JobCoordinator(environment, "", getJob());

    public TestJob() {
        this("");
    }

    TestJob(String dataLocation) {
        this(dataLocation, /* needsPageVerification= */ false);
    }

    TestJob(String dataLocation, boolean needsPageVerification) {
        this.needsPageVerification = needsPageVerification;
        changeJob(job -> job.getLayoutBuilder().setDataLocation(dataLocation));
        first.sendJoin(1);
        second.sendJoin(1);
    }

    public JobState getJob() {
        return state.getJobsOrThrow("job");
    }

    @Override
    public CompletableFuture<PreparedEpoch> writeEpoch(CompletedEpoch epoch) {
        writtenEpochs.add(epoch);
        return CompletableFuture.completedFuture(PreparedEpoch.newBuilder()
                .setCheckpoint(epoch.checkpoint().toBuilder().setDigest(ByteString.copyFromUtf8("digest")))
                .setPreviousDigest(epoch.previous().getDigest())
                .build());
    }

    @Override
    public CompletableFuture<Void> recordAbandonedEpoch(JobState job, long epoch, List<Long> closeUnixMillis) {
        abandonedEpochs.add(Map.entry(epoch, closeUnixMillis));
        return abandonmentUpload;
    }

    @Override
    public CompletableFuture<Map<SliceKey, Long>> readLostOffsets(
            JobSpec job, Set<SliceKey> slices, boolean includesEarlierTable) {
        return lostOffsets.thenApply(offsets -> Maps.filterKeys(offsets, slices::contains));
    }

    @Override
    public CompletableFuture<OptionalLong> readFileSize(TableLayout layout, String location) {
        return fileSizeReader.apply(location);
    }

    @Override
    public CompletableFuture<Void> verifyPages(JobState job, Report report) {
        return pageVerification;
    }

    @Override
    public CompletableFuture<Boolean> hasSchemaChanged(JobState job) {
        return schemaCheck;
    }

    @Override
    public CompletableFuture<SortedMap<String, JobPosition>> readPositions(String table, Set<String> excludedJobs) {
        return positions.thenApply(all -> Maps.filterKeys(all, name -> !excludedJobs.contains(name)));
    }

    /** Adds a job to the replicated state, without telling the coordinator. */
    void addOtherJob(JobState other) {
        state = state.toBuilder().putJobs(other.getSpec().getName(), other).build();
    }

    /** Records a new schema, as the table's committer does. */
    void changeSchema(String schemaJson) {
        JobState.Builder job = getJob().toBuilder().setRoundStatus(RoundStatus.ROUND_STATUS_ENDED);
        job.getLayoutBuilder().setSchemaJson(schemaJson);
        state = state.toBuilder().putJobs("job", job.build()).build();
        coordinator.onJobState(getJob(), false);
        loop.runDueTasks();
    }

    /** Commits the first prepared epoch, and makes the coordinator open a new round. */
    void commitEpochAndEndRound() {
        JobState.Builder job = getJob().toBuilder().setRoundStatus(RoundStatus.ROUND_STATUS_ENDED);
        job.setCommitted(job.getPrepared(0).getCheckpoint()).clearPrepared();
        state = state.toBuilder().putJobs("job", job.build()).build();
        coordinator.onJobState(getJob(), false);
        loop.runDueTasks();
    }

    void changeJob(Consumer<JobState.Builder> change) {
        JobState.Builder job = getJob().toBuilder();
        change.accept(job);
        state = state.toBuilder().putJobs("job", job.build()).build();
        coordinator.onJobState(getJob(), false);
        loop.runDueTasks();
    }

    /** Makes the job one that discovers its slices. */
    void clearFixedSliceCount() {
        JobState.Builder job = getJob().toBuilder();
        job.getSpecBuilder().clearFixedSliceCount();
        state = state.toBuilder().putJobs("job", job.build()).build();
        coordinator.onJobState(getJob(), false);
    }

    @Override
    public CompletableFuture<Optional<TableRequest>> createOrValidateTable(JobSpec spec) {
        throw new AssertionError("A job coordinator does not create tables");
    }

    @Override
    public CompletableFuture<Void> probeTable(String table, String tableUuid) {
        throw new AssertionError("A job coordinator does not probe tables");
    }

    @Override
    public CompletableFuture<Void> probeUpload(JobState job) {
        return uploadProbe;
    }

    @Override
    public TableStore openTable(String table) {
        throw new AssertionError("A job coordinator does not open tables");
    }

    void setStateVersion(int version) {
        state = state.toBuilder().setFormatVersion(version).build();
        coordinator.setStateVersion(version);
    }

    private CompletableFuture<ApplyResult> appendRecord(LogRecord record) {
        if (record.getSerializedSize() > MAX_RECORD_BYTES) {
            return CompletableFuture.failedFuture(new IllegalArgumentException("The record is too large"));
        }
        if (record.getCoordinatorRecord().hasAssignRound() && !assignmentDelay.isDone()) {
            return assignmentDelay.thenCompose(unused -> appendRecord(record));
        }
        JobState.Builder job = getJob().toBuilder();
        changeBeforeNextRecord.accept(job);
        changeBeforeNextRecord = unused -> {};
        state = state.toBuilder().putJobs("job", job.build()).build();
        Transition transition = ClusterTransitions.applyRecord(state, record);
        state = transition.state();
        loop.execute(() -> coordinator.onJobState(getJob(), false));
        return CompletableFuture.completedFuture(transition.result());
    }

    /** Starts the coordinator of the next term for {@code job}, on a node that started at {@code nodeStartUnixMillis}. */
    JobCoordinator startNextOwner(JobState.Builder job, long nodeStartUnixMillis) {
        job.setRoundStatus(RoundStatus.ROUND_STATUS_ENDED).getOwnerBuilder().setTerm(2);
        JobCoordinator next = new JobCoordinator(environment, "", job.build());
        next.setNodeStartTime(nodeStartUnixMillis);
        return next;
    }

    @Override
    public CompletableFuture<List<Long>> listCloseTimes(JobState job, RoundId round, long epoch) {
        return CompletableFuture.completedFuture(writtenEpochs.stream()
                .filter(written -> written.job().getRound().equals(round)
                        && written.checkpoint().getEpoch() == epoch)
                .map(CompletedEpoch::closedAtUnixMillis)
                .toList());
    }
}
