package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.protocol.FileIdentities;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.SliceKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedInputTest {
    private static final ByteString FIRST_LINE = ByteString.copyFromUtf8("{\"id\":1}\n");
    private static final ByteString SECOND_LINE = ByteString.copyFromUtf8("{\"id\":2}\n");

    private final TestJob job = new TestJob();

    @BeforeEach
    void startJobWithoutSlices() {
        job.changeJob(state -> state.setRoundStatus(RoundStatus.ROUND_STATUS_ENDED)
                .clearSliceOwners()
                .getSpecBuilder()
                .clearFixedSliceCount()
                .getSourceBuilder()
                .setType("kafka"));
        job.first.sendJoin(2);
        job.second.sendJoin(2);
    }

    @ParameterizedTest
    @CsvSource({
        "t-0, id, 0, true",
        "t-0, id, 19, true",
        "t-0, id, 20, false",
        "t-0, recreated, 0, false",
        "t-1, id, 0, false"
    })
    void jobStopsOnlyIfADeletedJobHasSavedOneOfItsRecords(
            String name, String identity, long startOffset, boolean isRepeated) {
        setDeletedJob(createSlice("t-0", "id", 10), 20);

        addSlice(createSlice(name, identity, startOffset), Map.of());

        assertThat(job.getJob().getSlicesCount()).isEqualTo(isRepeated ? 0 : 1);
        assertThat(job.getJob().getFailure()).matches(isRepeated ? "The deleted job old .*\\{t-0: 20}.*" : "");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fileThatHasGrownIsRecognizedByItsPrefix(boolean isSameFile) {
        setDeletedJob(createSlice("a.jsonl", FileIdentities.formatIdentity(FIRST_LINE), 0), FIRST_LINE.size());
        ByteString prefix = isSameFile ? FIRST_LINE.concat(SECOND_LINE) : SECOND_LINE.concat(FIRST_LINE);

        addSlice(createSlice("a.jsonl", FileIdentities.formatIdentity(prefix), 0), Map.of("a.jsonl", prefix));

        assertThat(Jobs.isFailed(job.getJob())).isEqualTo(isSameFile);
    }

    @Test
    void jobMayRepeatTheInputOfAJobThatItNames() {
        setDeletedJob(createSlice("t-0", "id", 0), 20);
        job.addOtherJob(createOtherJob(createSlice("t-0", "id", 0)));
        job.changeJob(state -> state.getSpecBuilder().addRepeatsInputOf("old").addRepeatsInputOf("other"));

        addSlice(createSlice("t-0", "id", 0), Map.of());

        assertThat(job.getJob().getSlicesCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void secondJobToAddASliceStopsAlsoIfItsCoordinatorDoesNotKnowTheFirst(boolean isKnown) {
        JobState other = createOtherJob(createSlice("t-0", "id", 0));
        job.addOtherJob(other);
        job.coordinator.onTableJobs(isKnown ? List.of(job.getJob(), other) : List.of(job.getJob()));

        addSlice(createSlice("t-0", "id", 99), Map.of());

        assertThat(job.getJob().getSlicesList()).isEmpty();
        assertThat(job.getJob().getFailure()).contains("Job other already writes t-0", "repeats_input_of: [other]");
    }

    @Test
    void jobsThatAlreadyShareASliceBothTakeANewOne() {
        job.addOtherJob(createOtherJob(createSlice("t-0", "id", 0), createSlice("t-1", "id", 0)));
        job.changeJob(state -> state.addSlices(createSlice("t-0", "id", 0)));

        addSlice(createSlice("t-1", "id", 0), Map.of());

        assertThat(job.getJob().getSlicesCount()).isEqualTo(2);
    }

    @Test
    void runningJobTakesAFileWithTheSameFirstLineAsThatOfAnotherJob() {
        Slice file = createSlice("today.jsonl", FileIdentities.formatIdentity(FIRST_LINE), 0);
        job.addOtherJob(createOtherJob(file));
        job.changeJob(state -> state.addSlices(createSlice("yesterday.jsonl", "4096:0", 0)));

        addSlice(file, Map.of(file.getName(), FIRST_LINE));

        assertThat(job.getJob().getSlicesCount()).isEqualTo(2);
    }

    @Test
    void laterListingReplacesOneThatWaitsForTheTable() {
        job.positions = new CompletableFuture<>();
        sendSlices(createListing(0, "upload-1.jsonl"));
        sendSlices(createListing(0, "events.jsonl"));

        job.positions.complete(new TreeMap<>());
        job.loop.runDueTasks();

        assertThat(job.getJob().getSlicesList()).extracting(Slice::getName).containsExactly("events.jsonl");
    }

    @Test
    void listingThatWasNotComparedWithEverySliceIsDropped() {
        job.changeJob(state -> state.addSlices(createSlice("upload-1.jsonl", "id", 0)));

        sendSlices(createListing(0, "events.jsonl"));
        assertThat(job.getJob().getSlicesCount()).isOne();

        sendSlices(createListing(1, "other.jsonl"));
        assertThat(job.getJob().getSlicesList())
                .extracting(Slice::getName)
                .containsExactly("upload-1.jsonl", "other.jsonl");
    }

    @Test
    void slicesWaitWhileTheTableCannotBeRead() {
        job.positions = CompletableFuture.failedFuture(new IllegalStateException("catalog is down"));

        addSlice(createSlice("t-0", "id", 0), Map.of());

        assertThat(job.getJob().getSlicesList()).isEmpty();
        assertThat(job.coordinator.getStatus().getBlockedBy()).contains("catalog is down");
        job.positions = CompletableFuture.completedFuture(new TreeMap<>());
        job.loop.advance(Duration.ofSeconds(1));
        assertThat(job.getJob().getSlicesCount()).isOne();
    }

    @Test
    void tableIsReadAgainOnceNoRequestOfADeletedJobCanBeApplied() {
        // The slice waits for the ledger after the first read of the table.
        job.lostOffsets = new CompletableFuture<>();
        Slice slice = createSlice("t-0", "id", 1);
        addSlice(slice, Map.of());
        setDeletedJob(slice, 20);
        job.changeJob(state -> state.getCommittedBuilder().setEpoch(1));

        job.lostOffsets.complete(Map.of());
        job.loop.runDueTasks();

        assertThat(job.getJob().getSlicesList()).isEmpty();
        assertThat(job.getJob().getFailure()).contains("The deleted job");
    }

    @Test
    void tableIsReadAgainIfAJobIsDeletedDuringTheRead() {
        Slice slice = createSlice("t-0", "id", 0);
        CompletableFuture<SortedMap<String, JobPosition>> firstRead = new CompletableFuture<>();
        job.positions = firstRead;
        job.coordinator.onTableJobs(List.of(job.getJob(), createOtherJob(slice)));
        addSlice(slice, Map.of());

        job.coordinator.onTableJobs(List.of(job.getJob()));
        setDeletedJob(slice, 20);
        firstRead.complete(new TreeMap<>());
        job.loop.runDueTasks();

        assertThat(job.getJob().getFailure()).contains("The deleted job");
    }

    @ParameterizedTest
    @CsvSource({"3, false", "2, true"})
    void resubmittedJobIsNotAdoptedIfAnExistingJobStartsWhereItEnded(long otherStartOffset, boolean isAdopted) {
        ClusterState state = ClusterTransitions.INITIAL_STATE.toBuilder()
                .setLastTerm(2)
                .putTables("", Ownership.newBuilder().setTerm(2).build())
                .putJobs("job", job.getJob().toBuilder().clearAdopted().build())
                .putJobs("other", createOtherJob(createSlice("t-0", "id", otherStartOffset)))
                .build();
        LogRecord.Builder record = ClusterTransitions.newRecord();
        record.getCommitterRecordBuilder()
                .setTerm(2)
                .addUpdatesBuilder()
                .setJob("job")
                .getAdoptWatermarkBuilder()
                .setExpectedRoundNumber(job.getJob().getRound().getNumber())
                .addSlices(createSlice("t-0", "id", 0))
                .getCheckpointBuilder()
                .setEpoch(1)
                .addEndOffsets(3);

        JobState result =
                ClusterTransitions.applyRecord(state, record.build()).state().getJobsOrThrow("job");

        assertThat(result.getAdopted()).isEqualTo(isAdopted);
        assertThat(Jobs.isFailed(result)).isNotEqualTo(isAdopted);
    }

    @ParameterizedTest
    @CsvSource({"id, 100, true", "id, 50, false", "id, 10, false", "recreated, 100, false"})
    void jobStopsIfItWouldSkipRecordsThatARestoreHasRemoved(String identity, long startOffset, boolean isSkipped) {
        job.lostOffsets = CompletableFuture.completedFuture(Map.of(new SliceKey("t-0", "id"), 50L));

        addSlice(createSlice("t-0", identity, startOffset), Map.of());

        assertThat(job.getJob().getSlicesCount()).isEqualTo(isSkipped ? 0 : 1);
        assertThat(job.getJob().getFailure()).matches(isSkipped ? ".*start_from: \\{offsets: \\{t-0: 50}}.*" : "");
    }

    @Test
    void sliceThatIsNamedDuringTheReadOfLostOffsetsIsChecked() {
        job.lostOffsets = new CompletableFuture<>();
        addSlice(createSlice("t-0", "id", 70), Map.of());
        addSlice(createSlice("t-1", "id", 100), Map.of());

        job.lostOffsets.complete(Map.of(new SliceKey("t-1", "id"), 50L));
        addSlice(createSlice("t-1", "id", 100), Map.of());

        assertThat(job.getJob().getFailure()).contains("start_from: {offsets: {t-0: 70, t-1: 50}}");
    }

    private void setDeletedJob(Slice slice, long endOffset) {
        JobPosition position =
                new JobPosition(Checkpoint.newBuilder().addEndOffsets(endOffset).build(), List.of(slice));
        job.positions = CompletableFuture.completedFuture(new TreeMap<>(Map.of("old", position)));
    }

    private JobState createOtherJob(Slice... slices) {
        return JobState.newBuilder()
                .setSpec(job.getJob().getSpec().toBuilder().setName("other"))
                .addAllSlices(List.of(slices))
                .build();
    }

    private void addSlice(Slice slice, Map<String, ByteString> filePrefixes) {
        sendSlices(AddSlices.newBuilder().addSlices(slice).putAllFilePrefixes(filePrefixes));
    }

    private void sendSlices(AddSlices.Builder message) {
        job.first.sendMessage(WriterMessage.newBuilder().setAddSlices(message).build());
    }

    private static AddSlices.Builder createListing(int knownSliceCount, String name) {
        return AddSlices.newBuilder().setKnownSliceCount(knownSliceCount).addSlices(createSlice(name, "id", 0));
    }

    private static Slice createSlice(String name, String identity, long startOffset) {
        return Slice.newBuilder()
                .setName(name)
                .setIdentity(identity)
                .setStartOffset(startOffset)
                .build();
    }
}
