package io.epochsink.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.IdentityChange;
import io.epochsink.protocol.v1.Refusal;
import io.epochsink.protocol.v1.RefusalCode;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.RoundStatus;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.protocol.v1.WriterMessage;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class JobCoordinatorTest {
    private final TestJob job = new TestJob();

    @Test
    void epochIsPreparedOnceEveryMemberHasReported() {
        job.first.sendReport(job.first.createReport().setSourceTimeMicros(500));
        assertThat(job.getJob().getPreparedList()).isEmpty();

        job.second.sendReport(job.second.createReport().setSourceTimeMicros(300));

        Checkpoint checkpoint = job.getJob().getPrepared(0).getCheckpoint();
        assertThat(checkpoint.getEndOffsetsList()).containsExactly(15L, 15L, 15L, 15L);
        assertThat(checkpoint.getTotalRowCount()).isEqualTo(40);
        assertThat(checkpoint.getSourceTimeMicros()).isEqualTo(300);
    }

    @Test
    void epochIsNotAnnouncedAsSavedIfAnotherWithItsNumberWasAdopted() {
        assertThat(listSavedEpochsAfterAdoption("digest")).contains(1L);
        assertThat(listSavedEpochsAfterAdoption("other digest")).containsOnly(0L);
    }

    private static List<Long> listSavedEpochsAfterAdoption(String digest) {
        TestJob adopted = new TestJob();
        adopted.first.sendReport(adopted.first.createReport());
        adopted.second.sendReport(adopted.second.createReport());
        adopted.changeJob(state -> state.setCommitted(
                        state.getPrepared(0).getCheckpoint().toBuilder().setDigest(ByteString.copyFromUtf8(digest)))
                .clearPrepared()
                .setRoundStatus(RoundStatus.ROUND_STATUS_ENDED));
        return adopted.first.received.stream()
                .filter(CoordinatorMessage::hasProgress)
                .map(message -> message.getProgress().getSavedEpoch())
                .toList();
    }

    @Test
    void fingerprintsAreSavedWithTheirOffsetsAndGivenToTheNextOwner() {
        Report.Builder report = job.first.createReport();
        int slice = report.getRangesBuilder(1).setEndFingerprint(77).getSlice();
        job.first.sendReport(report);
        job.second.sendReport(job.second.createReport());

        job.commitEpochAndEndRound();
        job.first.sendJoin(2);
        job.second.sendJoin(2);

        WriterAssignment assignment = job.first.received.stream()
                .filter(CoordinatorMessage::hasAlign)
                .toList()
                .get(1)
                .getAlign()
                .getAssignments(0);
        assertThat(assignment.getSlices(1)).isEqualTo(slice);
        assertThat(assignment.getResumeFingerprintsList()).containsExactly(0L, 77L);
    }

    @Test
    void firstOwnerOfASliceGetsItsStartFingerprint() {
        job.clearFixedSliceCount();
        job.changeJob(state -> List.of("a", "b", "c", "d")
                .forEach(name ->
                        state.addSlicesBuilder().setName(name).setStartOffset(5).setStartFingerprint(77)));
        job.changeJob(state -> state.setRoundStatus(RoundStatus.ROUND_STATUS_ENDED));

        job.first.sendJoin(2);
        job.second.sendJoin(2);

        assertThat(job.first.received)
                .filteredOn(CoordinatorMessage::hasAlign)
                .map(message -> message.getAlign().getAssignments(0).getResumeFingerprintsList())
                .containsExactly(List.of(), List.of(77L, 77L));
    }

    @Test
    void emptyRangeSavesTheFingerprintOfAStartOffset() {
        Report.Builder report = job.first.createReport();
        report.getRangesBuilder(0)
                .setEndOffset(
                        report.getRanges(0).getEndOffset() + report.getRanges(1).getRecordCount())
                .setRecordCount(report.getRanges(0).getRecordCount()
                        + report.getRanges(1).getRecordCount());
        report.getRangesBuilder(1)
                .setEndOffset(report.getRanges(1).getStartOffset())
                .setRecordCount(0)
                .setEndFingerprint(77);
        job.first.sendReport(report);
        job.second.sendReport(job.second.createReport());

        job.commitEpochAndEndRound();
        job.first.sendJoin(2);
        job.second.sendJoin(2);

        assertThat(job.first.received)
                .filteredOn(CoordinatorMessage::hasAlign)
                .map(message -> message.getAlign().getAssignments(0).getResumeFingerprintsList())
                .containsExactly(List.of(), List.of(0L, 77L));
    }

    @Test
    void sourceTimeInTheFutureIsNotSaved() {
        long micros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse("2146-01-01T00:00:00Z"));
        job.first.sendReport(job.first.createReport().setSourceTimeMicros(micros));
        job.second.sendReport(job.second.createReport().setSourceTimeMicros(micros));

        assertThat(job.getJob().getPrepared(0).getCheckpoint().hasSourceTimeMicros())
                .isFalse();
    }

    @Test
    void sourceTimeIsUnknownWhileOneSliceHasNoEventTime() {
        job.first.sendReport(job.first.createReport().setSourceTimeMicros(500));
        job.second.sendReport(job.second.createReport().setSourceTimeMicros(Long.MIN_VALUE));

        assertThat(job.getJob().getPrepared(0).getCheckpoint().hasSourceTimeMicros())
                .isFalse();
    }

    @Test
    void slicesThatExceedOneLogRecordStopTheJobWithTheirSize() {
        job.clearFixedSliceCount();
        AddSlices.Builder slices = AddSlices.newBuilder();
        for (int index = 0; index < 20_000; index++) {
            slices.addSlices(Slice.newBuilder().setName("x".repeat(200) + index));
        }

        job.first.sendMessage(WriterMessage.newBuilder().setAddSlices(slices).build());
        job.first.sendReport(job.first.createReport());
        job.second.sendReport(job.second.createReport());

        assertThat(job.getJob().getFailure()).contains("20000 slices take", "limit of 3000000");
    }

    @Test
    void newSlicesWaitUntilTheOpenEpochIsPrepared() {
        job.clearFixedSliceCount();
        job.first.sendMessage(WriterMessage.newBuilder()
                .setAddSlices(
                        AddSlices.newBuilder().addSlices(Slice.newBuilder().setName("new")))
                .build());
        job.first.sendReport(job.first.createReport());
        assertThat(job.getJob().getSlicesList()).isEmpty();

        job.second.sendReport(job.second.createReport());

        assertThat(job.getJob().getPreparedList()).hasSize(1);
        assertThat(job.getJob().getSlicesList()).extracting(Slice::getName).containsExactly("new");
    }

    @Test
    void newSliceIsNotLeftOutOfTheRoundsThatFollowAFault() {
        job.clearFixedSliceCount();
        job.changeJob(state -> List.of("a", "b", "c", "d")
                .forEach(name -> state.addSlicesBuilder().setName(name)));
        job.first.sendMessage(WriterMessage.newBuilder()
                .setAddSlices(
                        AddSlices.newBuilder().addSlices(Slice.newBuilder().setName("new")))
                .build());

        for (long sequence = 2; sequence <= 8; sequence++) {
            job.changeJob(state -> state.setRoundStatus(RoundStatus.ROUND_STATUS_ENDED));
            job.first.sendJoin(sequence);
            job.second.sendJoin(sequence);
        }

        assertThat(job.first.received).filteredOn(CoordinatorMessage::hasAlign).hasSize(8);
        assertThat(job.getJob().getSlicesList()).extracting(Slice::getName).contains("new");
    }

    @Test
    void identityChangesOnlyFromTheExpectedOne() {
        job.clearFixedSliceCount();
        job.changeJob(state -> state.addSlicesBuilder().setName("a").setIdentity("first"));

        for (String identity : List.of("second", "stale")) {
            IdentityChange.Builder change = IdentityChange.newBuilder()
                    .setSliceName("a")
                    .setExpectedIdentity("first")
                    .setIdentity(identity);
            job.first.sendMessage(WriterMessage.newBuilder()
                    .setAddSlices(AddSlices.newBuilder().addIdentityChanges(change))
                    .build());
            assertThat(job.getJob().getSlicesList())
                    .extracting(Slice::getIdentity)
                    .containsExactly("second");
        }
    }

    @Test
    void joinOutsideARoundIsRefusedAndChangesNothing() {
        TestJob.WriterProcess late = job.new WriterProcess("c");

        late.sendJoin(1);

        assertThat(late.received).hasSize(1);
        assertThat(late.listRefusals().get(0).getCode()).isEqualTo(RefusalCode.REFUSAL_CODE_NO_OPEN_ROUND);
        assertThat(late.listRefusals().get(0).getRetryDelayMs()).isPositive();
        assertThat(job.getJob().getRound().getNumber()).isEqualTo(1);
        assertThat(job.coordinator.getStatus().getStandbyCount()).isEqualTo(1);
    }

    @Test
    void repeatedJoinAfterTheAlignOpensNoRound() {
        job.first.sendJoin(1);

        assertThat(job.first.listRefusals())
                .extracting(Refusal::getCode)
                .containsExactly(RefusalCode.REFUSAL_CODE_LATE_JOIN);
        assertThat(job.second.received).noneMatch(CoordinatorMessage::hasRoundOpened);
        assertThat(job.coordinator.getStatus().getSessionCount()).isEqualTo(2);
    }

    @Test
    void processCannotReportForAWriterOfAnother() {
        job.first.sendReport(job.first.createReport());

        job.first.sendReport(job.second.createReport());

        assertThat(job.first.listRefusals())
                .extracting(Refusal::getCode)
                .containsExactly(RefusalCode.REFUSAL_CODE_WRONG_ROUND);
        assertThat(job.getJob().getPreparedList()).isEmpty();
    }

    @Test
    void failureStopsTheJobOnceTheSchemaIsKnownToBeCurrent() {
        job.first.sendFailJob("bad record");
        assertThat(job.getJob().getFailure()).isEmpty();

        job.schemaCheck.complete(false);
        job.loop.runDueTasks();

        assertThat(job.getJob().getFailure()).isEqualTo("bad record");
    }

    @Test
    void failureUnderAnOutdatedSchemaOpensARoundInstead() {
        job.schemaCheck.complete(true);
        job.first.sendFailJob("bad record");

        job.changeSchema("new schema");
        job.loop.advance(Duration.ofMinutes(1));

        assertThat(job.getJob().getFailure()).isEmpty();
        assertThat(job.getJob().getRound().getNumber()).isGreaterThan(1);
    }

    @Test
    void failureUnderASchemaThatTheCommitterKeepsEndsTheTerm() {
        long term = job.getJob().getOwner().getTerm();
        job.schemaCheck.complete(true);

        job.first.sendFailJob("bad record");
        job.loop.advance(Duration.ofMinutes(1));

        assertThat(job.getJob().getFailure()).isEmpty();
        assertThat(job.getJob().getOwner().getTerm()).isGreaterThan(term);
    }

    @Test
    void failureStopsTheJobIfTheCatalogDoesNotAnswer() {
        job.first.sendFailJob("bad record");

        job.loop.advance(Duration.ofMinutes(1));

        assertThat(job.getJob().getFailure()).isEqualTo("bad record");
    }

    @Test
    void statusShowsTheSourceErrorOfAReport() {
        job.first.sendReport(job.first.createReport().setSourceError("the broker is down"));

        assertThat(job.coordinator.getStatus().getBlockedBy())
                .isEqualTo("Writer a cannot read its source: the broker is down");
    }

    static Stream<Arguments> listDefects() {
        return Stream.of(
                createDefect("2 assigned slices", report -> report.removeRanges(1)),
                createDefect(
                        "of slice 0 is expected",
                        report -> report.getRangesBuilder(0).setSlice(1)),
                createDefect(
                        "offset 0 of slice 0 is expected",
                        report -> report.getRangesBuilder(0).setStartOffset(1)),
                createDefect(
                        "cannot hold 10 records",
                        report -> report.getRangesBuilder(0).setEndOffset(9)),
                createDefect(
                        "cannot hold 10 records",
                        report -> report.getRangesBuilder(0).setEndOffset(-1)),
                createDefect("has not been closed", report -> report.setEpoch(2)),
                createDefect("files have 0 rows", Report.Builder::clearFiles),
                createDefect("is repeated", report -> report.addFiles(report.getFiles(0))),
                createDefect(
                        "not of the form", report -> report.getFilesBuilder(0).setName("../other/1.parquet")),
                createDefect(
                        "not of the form", report -> report.getFilesBuilder(0).setName("00/1-1-0-0-07.parquet")),
                createDefect("size_bytes 0", report -> report.getFilesBuilder(0).setSizeBytes(0)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listDefects")
    void invalidReportIsRefusedAndEndsTheRound(String expectedReason, Consumer<Report.Builder> defect) {
        Report.Builder report = job.first.createReport();
        defect.accept(report);
        job.second.sendReport(job.second.createReport());

        job.first.sendReport(report);

        assertThat(job.first.listRefusals().get(0).getCode()).isEqualTo(RefusalCode.REFUSAL_CODE_INVALID_MESSAGE);
        assertThat(job.first.listRefusals().get(0).getReason()).contains(expectedReason);
        assertThat(job.getJob().getPreparedList()).isEmpty();
        assertThat(job.getJob().getRound().getNumber()).isEqualTo(2);
    }

    @Test
    void corruptedReportIsRefusedOrStillCoversItsSlices() {
        Random random = new Random(1);
        int refusedCount = 0;
        for (int attempt = 0; attempt < 5_000; attempt++) {
            TestJob fuzzed = new TestJob();
            fuzzed.second.sendReport(fuzzed.second.createReport());
            byte[] bytes = WriterMessage.newBuilder()
                    .setReport(fuzzed.first.createReport())
                    .build()
                    .toByteArray();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            try {
                fuzzed.first.sendMessage(WriterMessage.parseFrom(bytes));
            } catch (InvalidProtocolBufferException refusedByTheTransport) {
                continue;
            }
            refusedCount += fuzzed.first.listRefusals().size();
            fuzzed.getJob().getPreparedList().forEach(epoch -> {
                assertThat(epoch.getCheckpoint().getTotalRowCount()).isEqualTo(40);
                assertThat(epoch.getCheckpoint().getEndOffsetsList()).hasSize(4).allMatch(offset -> offset >= 10);
            });
        }

        assertThat(refusedCount).isGreaterThan(500);
    }

    @Test
    void deadLettersAreRefusedIfTheJobHasNoTableForThem() {
        Report.Builder report = job.first.createReport();
        report.addDeadLetterFiles(report.getFiles(0)).clearFiles();

        job.first.sendReport(report);

        assertThat(job.first.listRefusals())
                .singleElement()
                .extracting(Refusal::getReason)
                .asString()
                .contains("no dead-letter table");
    }

    private static Arguments createDefect(String expectedReason, Consumer<Report.Builder> defect) {
        return arguments(expectedReason, defect);
    }
}
