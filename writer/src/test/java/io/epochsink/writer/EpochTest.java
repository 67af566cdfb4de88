package io.epochsink.writer;

import static io.epochsink.writer.ClientFixture.appendRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.writer.ClientFixture.StagedRecord;
import io.epochsink.writer.log.MemoryLogDisk;
import io.epochsink.writer.staging.BadRecordException;
import io.epochsink.writer.staging.RecordEncoding;
import io.epochsink.writer.staging.StagedEpoch;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EpochTest {
    private final ClientFixture fixture = new ClientFixture();
    private final ScriptedNode owner = fixture.owner;

    @Test
    void epochIsReportedOnceAndSavedOnlyAfterProgressSaysSo() {
        List<SliceWriter> slices = fixture.completeRound(1, 5, Map.of(0, 10L, 2, 0L));
        slices.get(0).tryAppend(12, 20, Payload.ofJson("{}"));
        slices.get(0).tryAdvance(25);
        CompletableFuture<Void> saved = slices.get(0).whenSaved(12);

        fixture.sendProgress(1, 5, 4);
        fixture.sendProgress(1, 5, 4);
        fixture.sendProgress(9, 6, 5);

        assertThat(owner.getReports()).hasSize(1);
        assertThat(owner.getLastReport().getRangesList())
                .extracting(
                        SliceRange::getSlice,
                        SliceRange::getStartOffset,
                        SliceRange::getEndOffset,
                        SliceRange::getRecordCount)
                .containsExactly(tuple(0, 10L, 25L, 1L), tuple(2, 0L, 0L, 0L));
        assertThat(saved).isNotDone();

        fixture.sendProgress(1, 5, 5);
        assertThat(saved).isCompleted();
        assertThat(fixture.savedEpochs)
                .extracting(SavedEpoch::epoch, SavedEpoch::scheduledCloseTime)
                .containsExactly(tuple(5L, Instant.ofEpochSecond(5)));
    }

    @Test
    void reportsCarryTheSourceErrorUntilItIsCleared() {
        fixture.completeRound(1, 1, Map.of(0, 0L));
        fixture.writer.setSourceError("the broker is down");
        fixture.sendProgress(1, 1, 0);
        fixture.sendProgress(1, 2, 1);

        fixture.writer.setSourceError("");
        fixture.sendProgress(1, 3, 2);

        assertThat(owner.getReports())
                .extracting(Report::getSourceError)
                .containsExactly("the broker is down", "the broker is down", "");
    }

    @Test
    void idleWriterReportsWithoutStaging() {
        fixture.completeRound(1, 1, Map.of(0, 0L));
        fixture.sendProgress(1, 20, 0);

        assertThat(owner.getReports()).hasSize(20).allMatch(report -> report.getFilesCount() == 0);
    }

    @Test
    void nextEpochIsStagedAfterThePreviousOneIsReported() {
        List<CompletableFuture<StagedEpoch>> stagings = holdStagings();
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        for (int epoch = 1; epoch <= 2; epoch++) {
            appendRecords(slice, 1, 10);
            fixture.sendProgress(1, epoch, 0);
        }
        assertThat(stagings).hasSize(1);

        stagings.get(0).complete(new StagedEpoch(List.of(), List.of(), Map.of(), Map.of(0, 1L), Map.of()));
        fixture.loop.runDueTasks();
        assertThat(owner.getReports()).extracting(Report::getEpoch).containsExactly(1L);
        assertThat(stagings).hasSize(2);
    }

    @Test
    void roundCancelsStagingAndStillLearnsOfSavedEpochs() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        appendRecords(slice, 2, 10);
        fixture.sendProgress(1, 1, 0);
        List<CompletableFuture<StagedEpoch>> stagings = holdStagings();
        appendRecords(slice, 2, 10);
        fixture.sendProgress(1, 2, 0);

        fixture.openRound(2);
        fixture.sendProgress(1, 3, 1);

        assertThat(stagings).singleElement().matches(CompletableFuture::isCancelled);
        assertThat(owner.getReports()).hasSize(1);
        assertThat(slice.getSavedOffset()).isEqualTo(2);
        assertThat(slice.tryAppend(4, Payload.ofJson("{}"))).isEqualTo(AppendResult.APPENDED);
    }

    @Test
    void stagedFileWithAMovedSliceIsNotReportedAgain() {
        fixture.completeRound(1, 1, Map.of(0, 0L, 1, 0L)).forEach(slice -> appendRecords(slice, 2, 10));
        fixture.sendProgress(1, 1, 0);
        fixture.stagedRecords.clear();

        fixture.completeRound(2, 1, Map.of(0, 0L));
        fixture.sendProgress(2, 1, 0);

        assertThat(fixture.stagedRecords)
                .extracting(StagedRecord::slice, StagedRecord::offset)
                .containsExactly(tuple(0, 0L), tuple(0, 1L));
        assertThat(owner.getLastReport().getFiles(0).getName()).isEqualTo("1-2");
    }

    @Test
    void dueEpochWaitsBrieflyForNewSlices() {
        fixture.sendAlign(fixture.createAlign(1, 1, Map.of(0, 0L, 1, 0L)));
        fixture.sendProgress(1, 1, 0);
        SliceWriter slice = fixture.getLastAssignment().newSlices().get(0);
        appendRecords(slice, 3, 10);
        slice.markCaughtUp();
        fixture.loop.advance(Duration.ofMillis(10));
        assertThat(owner.getReports()).isEmpty();

        fixture.loop.advance(Duration.ofMillis(90));
        assertThat(owner.getLastReport().getRanges(0).getEndOffset()).isEqualTo(3);
    }

    /** RisingWave issues 26492 and 19337. */
    @Test
    void commitsResumeAfterPowerLossWhetherOrNotTruncationWasPersisted() {
        ClientFixture first = new ClientFixture(new MemoryLogDisk(), 4 << 10);
        SliceWriter slice = first.completeRound(1, 1, Map.of(0, 0L)).get(0);
        appendRecords(slice, 20, 100);
        first.sendProgress(1, 4, 0);
        first.loop.advance(Duration.ofSeconds(6));
        MemoryLogDisk beforeTruncation = first.disk.copy();
        first.sendProgress(1, 4, 4);
        assertThat(first.disk.getUsedBytes()).isLessThan(beforeTruncation.getUsedBytes());

        for (MemoryLogDisk disk : List.of(beforeTruncation, first.disk)) {
            ClientFixture restarted = new ClientFixture(disk, 4 << 10);
            appendRecords(restarted.completeRound(2, 5, Map.of(0, 20L)).get(0), 1, 100);
            restarted.sendProgress(2, 5, 4);
            assertThat(restarted.stagedRecords).extracting(StagedRecord::offset).containsExactly(20L);
        }
    }

    @Test
    void restartedWriterCommitsItsLogWithoutReadingTheSource() {
        appendRecords(fixture.completeRound(1, 1, Map.of(0, 0L)).get(0), 5, 10);
        fixture.loop.advance(Duration.ofSeconds(6));
        assertThat(fixture.disk.syncCount).isPositive();

        ClientFixture restarted = new ClientFixture(fixture.disk.copy(), 1 << 20);
        SliceWriter slice = restarted.completeRound(2, 2, Map.of(0, 2L)).get(0);
        restarted.sendProgress(2, 2, 1);

        assertThat(slice.getNextOffset()).isEqualTo(5);
        assertThat(restarted.stagedRecords).extracting(StagedRecord::offset).containsExactly(2L, 3L, 4L);
    }

    @Test
    void logIsSyncedOnlyOnceItsRecordsStopBeingSaved() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        for (int epoch = 1; epoch <= 20; epoch++) {
            appendRecords(slice, 1, 10);
            fixture.sendProgress(1, epoch, epoch - 1);
            fixture.loop.advance(Duration.ofSeconds(1));
        }
        assertThat(fixture.disk.syncCount).isZero();

        fixture.loop.advance(Duration.ofSeconds(10));
        assertThat(fixture.disk.syncCount).isPositive();
    }

    /** RisingWave issue 17005. */
    @Test
    void crashesFasterThanABacklogDrainsStillRaiseTheSavedEpochAndShrinkTheLog() {
        int recordBytes = 1 << 20;
        appendRecords(fixture.completeRound(1, 1, Map.of(0, 0L)).get(0), 24, recordBytes);
        fixture.loop.advance(Duration.ofSeconds(6));
        long savedOffset = 0;
        for (int epoch = 1; epoch <= 4; epoch++) {
            long previousBytes = fixture.disk.getUsedBytes();
            ClientFixture restarted = new ClientFixture(fixture.disk, WriterClientConfig.DEFAULT_MAX_LOG_BYTES);
            restarted.completeRound(1 + epoch, epoch, Map.of(0, savedOffset));
            restarted.sendProgress(1 + epoch, epoch, epoch - 1);
            restarted.sendProgress(1 + epoch, epoch, epoch);

            assertThat(restarted.stagedRecords).hasSize(4);
            assertThat(restarted.owner.getLastReport().getHasBacklog()).isTrue();
            assertThat(fixture.disk.getUsedBytes()).isLessThan(previousBytes);
            savedOffset = restarted.savedEpochs.get(0).ranges().get(0).getEndOffset();
        }
    }

    /** Iceberg issue 16361. */
    @Test
    void tenMinuteOutageKeepsTheLogBoundedAndIsCaughtUpInFewEpochs() {
        long maxLogBytes = 20 << 20;
        ClientFixture bounded = new ClientFixture(new MemoryLogDisk(), maxLogBytes);
        SliceWriter slice = bounded.completeRound(1, 1, Map.of(0, 0L)).get(0);
        for (int second = 0; second < 600; second++) {
            appendRecords(slice, 1, 100_000);
            bounded.loop.advance(Duration.ofSeconds(1));
            assertThat(bounded.disk.getUsedBytes()).isLessThanOrEqualTo(maxLogBytes);
        }
        assertThat(slice.whenWritable()).isNotDone();

        bounded.sendProgress(1, 2, 0);
        bounded.sendProgress(1, 2, 2);

        assertThat(bounded.owner.getReports()).extracting(Report::getHasBacklog).containsExactly(true, false);
        assertThat(slice.getSavedOffset()).isEqualTo(slice.getNextOffset());
        assertThat(slice.whenWritable()).isCompleted();
    }

    @Test
    void batchContinuesAfterAFullLog() {
        ClientFixture small = new ClientFixture(new MemoryLogDisk(), 4 << 10);
        SliceWriter slice = small.completeRound(1, 1, Map.of(0, 0L)).get(0);
        RecordBatch batch = new RecordBatch();
        byte[] bytes = new byte[40 * 100];
        for (int index = 0; index < 40; index++) {
            batch.addRecord(2L * index, 2L * index + 1, 7 + index, Payload.ofJson(bytes, 100 * index, 100));
        }

        assertThat(slice.tryAppend(batch)).isEqualTo(AppendResult.LOG_FULL);
        assertThat(batch.getAppendedCount()).isBetween(1, 39);
        assertThat(batch.getFirstRemainingOffset()).isEqualTo(slice.getNextOffset() + 1);
        small.sendProgress(1, 1, 0);
        small.sendProgress(1, 1, 1);
        assertThat(slice.tryAppend(batch)).isEqualTo(AppendResult.APPENDED);
        small.sendProgress(1, 2, 1);

        assertThat(batch.hasRemaining()).isFalse();
        assertThat(slice.getFingerprint()).isEqualTo(46);
        assertThat(small.stagedRecords)
                .extracting(StagedRecord::offset)
                .isEqualTo(
                        LongStream.range(0, 40).map(index -> 2 * index).boxed().toList());
    }

    @Test
    void batchStopsAtAnOffsetThatGoesBack() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        RecordBatch batch = new RecordBatch();
        batch.addRecord(5, 6, 0, Payload.ofJson("{}"));
        batch.addRecord(5, 6, 0, Payload.ofJson("{}"));

        assertThatIllegalArgumentException().isThrownBy(() -> slice.tryAppend(batch));

        assertThat(batch.getAppendedCount()).isOne();
        assertThat(slice.getNextOffset()).isEqualTo(6);
    }

    @Test
    void recordsThatTheStagerOmitsGoToTheNextEpoch() {
        fixture.maxStagedRecordCount = 4;
        appendRecords(fixture.completeRound(1, 1, Map.of(0, 0L)).get(0), 10, 10);
        fixture.sendProgress(1, 3, 0);

        assertThat(owner.getReports())
                .extracting(Report::getEpoch, report -> report.getRanges(0).getEndOffset(), Report::getHasBacklog)
                .containsExactly(tuple(1L, 4L, true), tuple(2L, 8L, true), tuple(3L, 10L, false));
    }

    @Test
    void logThatIsCorruptedDuringARoundIsReadFromTheSourceAgain() {
        SliceWriter slice = fixture.completeRound(1, 1, Map.of(0, 0L)).get(0);
        appendRecords(slice, 5, 100);
        fixture.loop.advance(Duration.ofSeconds(6));
        fixture.disk.files.firstEntry().getValue()[200] ^= 1;

        fixture.sendProgress(1, 1, 0);
        fixture.loop.advance(Duration.ofSeconds(1));

        assertThat(owner.getReports()).isEmpty();
        assertThat(fixture.revokedSlices).containsExactly(slice);
        assertThat(owner.getLastJoin().getSequence()).isEqualTo(2);
        assertThat(fixture.completeRound(2, 1, Map.of(0, 0L)).get(0).getNextOffset())
                .isZero();
    }

    @Test
    void badRecordFailsTheJobAndIsReadFromTheSourceAfterAResume() {
        fixture.stager = request -> CompletableFuture.failedFuture(new BadRecordException(3, 1, "not JSON"));
        appendRecords(fixture.completeRound(1, 1, Map.of(3, 0L)).get(0), 2, 10);
        fixture.sendProgress(1, 1, 0);

        assertThat(owner.selectMessages(
                        WriterMessage::hasFailJob,
                        message -> message.getFailJob().getReason()))
                .containsExactly("Bad record at slice 3, offset 1: not JSON");
        assertThat(fixture.completeRound(2, 1, Map.of(3, 0L)).get(0).getNextOffset())
                .isZero();
    }

    @Test
    void oversizedRecordIsStagedAsRejected() {
        appendRecords(fixture.completeRound(1, 1, Map.of(0, 0L)).get(0), 1, Payload.MAX_BYTES + 1);
        fixture.sendProgress(1, 1, 0);

        assertThat(fixture.stagedRecords).containsExactly(new StagedRecord(0, 0, RecordEncoding.REJECTED));
    }

    @Test
    void sourceTimeIsTheMinimumOverActiveSlicesAndForgetsUnsavedEpochs() {
        fixture.spec = fixture.spec.toBuilder()
                .setEventTimeColumn("time")
                .setIdleSliceTimeoutMs(5_000)
                .build();
        List<SliceWriter> slices = fixture.completeRound(1, 1, Map.of(0, 98L, 1, 48L));
        appendRecords(slices.get(0), 3, 10);
        fixture.sendProgress(1, 1, 0);
        assertThat(owner.getLastReport().getSourceTimeMicros()).isEqualTo(Long.MIN_VALUE);

        fixture.loop.advance(Duration.ofSeconds(5));
        slices.get(1).markCaughtUp();
        fixture.sendProgress(1, 2, 1);
        assertThat(owner.getLastReport().getSourceTimeMicros()).isEqualTo(100);

        appendRecords(slices.get(1), 3, 10);
        fixture.sendProgress(1, 3, 1);
        assertThat(owner.getLastReport().getSourceTimeMicros()).isEqualTo(50);

        SliceWriter movedSlice = fixture.completeRound(2, 2, Map.of(1, 60L)).get(0);
        fixture.sendProgress(2, 2, 1);
        assertThat(owner.getLastReport().getSourceTimeMicros()).isEqualTo(Long.MIN_VALUE);

        fixture.loop.advance(Duration.ofSeconds(5));
        movedSlice.markCaughtUp();
        fixture.sendProgress(2, 3, 2);
        assertThat(owner.getLastReport().hasSourceTimeMicros()).isFalse();
    }

    @Test
    void savedSourceTimeSurvivesARoundButNotAReset() {
        fixture.spec = fixture.spec.toBuilder()
                .setEventTimeColumn("time")
                .setIdleSliceTimeoutMs(5_000)
                .build();
        appendRecords(fixture.completeRound(1, 1, Map.of(0, 98L)).get(0), 3, 10);
        fixture.sendProgress(1, 1, 0);
        fixture.sendProgress(1, 1, 1);

        fixture.completeRound(2, 2, Map.of(0, 101L));
        fixture.sendProgress(2, 2, 1);
        assertThat(owner.getLastReport().getSourceTimeMicros()).isEqualTo(100);

        fixture.openRound(3);
        fixture.sendAlign(fixture.createAlign(3, 2, Map.of(0, 101L))
                .setLayout(TableLayout.newBuilder().setSourceTimeGeneration(1)));
        fixture.sendProgress(3, 2, 1);
        assertThat(owner.getLastReport().getSourceTimeMicros()).isEqualTo(Long.MIN_VALUE);
    }

    private List<CompletableFuture<StagedEpoch>> holdStagings() {
        List<CompletableFuture<StagedEpoch>> stagings = new ArrayList<>();
        fixture.stager = request -> {
            stagings.add(new CompletableFuture<>());
            return stagings.get(stagings.size() - 1);
        };
        return stagings;
    }
}
