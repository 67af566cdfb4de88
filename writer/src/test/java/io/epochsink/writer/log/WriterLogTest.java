package io.epochsink.writer.log;

import static io.epochsink.writer.log.LogFixture.appendRecord;
import static io.epochsink.writer.log.LogFixture.appendUntil;
import static io.epochsink.writer.log.LogFixture.cutAll;
import static io.epochsink.writer.log.LogFixture.listRecords;
import static io.epochsink.writer.log.LogFixture.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.writer.staging.RecordEncoding;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterLogTest {
    private static final long MAX_BYTES = 16 << 10;

    private final MemoryLogDisk disk = new MemoryLogDisk();
    private final LogFixture fixture = new LogFixture(disk, MAX_BYTES);

    /** RisingWave issue 22941. */
    @Test
    void rewindBeforeOnAndAfterEachLogBoundaryMatchesTheModel() throws IOException {
        long firstOffset = 10;
        long endOffset = 150;
        Rewind first = fixture.rewind(Map.of(0, firstOffset));
        for (long offset = firstOffset + 20; offset <= endOffset; offset += 20) {
            appendUntil(first.appenders().get(0), offset);
            cutAll(first);
        }
        fixture.log.sync();
        assertThat(disk.files).hasSizeGreaterThan(2);

        for (long resumeOffset = 0; resumeOffset < endOffset + 10; resumeOffset++) {
            Rewind rewind = new LogFixture(disk.copy(), MAX_BYTES).rewind(Map.of(0, resumeOffset));
            long expectedEnd = resumeOffset < firstOffset ? resumeOffset : Math.max(resumeOffset, endOffset);
            assertThat(rewind.appenders().get(0).getNextOffset()).isEqualTo(expectedEnd);
            assertThat(readRecords(cutAll(rewind))).isEqualTo(listRecords(0, resumeOffset, expectedEnd));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutOfABacklogReadsNoSegmentThatItTakesWhole(boolean isRecovered) throws IOException {
        Map<Integer, Long> offsets = Map.of(0, 0L, 1, 0L);
        Rewind rewind = fixture.rewind(offsets);
        for (long offset = 1; offset <= 120; offset++) {
            for (SliceAppender appender : rewind.appenders()) {
                appendUntil(appender, offset);
            }
        }
        fixture.log.sync();
        if (isRecovered) {
            rewind = new LogFixture(disk, MAX_BYTES).rewind(offsets);
        }
        Map.Entry<String, byte[]> firstSegment = disk.files.pollFirstEntry();

        LogEpoch epoch = rewind.cutter().cutEpoch(5_000, Duration.ZERO);

        disk.files.put(firstSegment.getKey(), firstSegment.getValue());
        assertThat(epoch.getPayloadBytes())
                .isBetween(5_000L, 5_070L)
                .isEqualTo(readRecords(epoch).stream()
                        .mapToLong(record -> record.payload().length())
                        .sum());
        assertThat(Iterables.concat(readRecords(epoch), readRecords(cutAll(rewind))))
                .containsExactlyInAnyOrderElementsOf(Iterables.concat(listRecords(0, 0, 120), listRecords(1, 0, 120)));
    }

    @Test
    void rewindOfAnEmptyLogStartsAtTheResumeOffset() throws IOException {
        Rewind rewind = fixture.rewind(Map.of(3, 42L));

        assertThat(rewind.created().get(0).getNextOffset()).isEqualTo(42);
        assertThat(cutAll(rewind).getSummary().ranges()).singleElement().satisfies(range -> {
            assertThat(range.getStartOffset()).isEqualTo(42);
            assertThat(range.getEndOffset()).isEqualTo(42);
        });
    }

    @Test
    void keptSliceKeepsItsAppenderAndLostSliceIsRevoked() throws IOException {
        Rewind first = fixture.rewind(Map.of(0, 0L, 1, 0L));
        first.appenders().forEach(appender -> appendUntil(appender, 10));
        SliceAppender lost = first.appenders().get(1);
        CompletableFuture<Boolean> lostSaved = lost.whenSaved(9);
        CompletableFuture<Boolean> keptSaved = first.appenders().get(0).whenSaved(3);

        Rewind second = fixture.rewind(Map.of(0, 4L));
        fixture.loop.runDueTasks();

        assertThat(second.appenders()).containsExactly(first.appenders().get(0));
        assertThat(second.created()).isEmpty();
        assertThat(second.revoked()).containsExactly(lost);
        assertThat(appendRecord(lost, 10)).isEqualTo(AppendStatus.REVOKED);
        assertThat(lostSaved).isCompletedWithValue(false);
        assertThat(keptSaved).isCompletedWithValue(true);
        assertThat(readRecords(cutAll(second))).isEqualTo(listRecords(0, 4, 10));
    }

    @Test
    void appenderIsReplacedIfAnotherWriterSavedPastItInARoundThatThisOneMissed() {
        Rewind first = fixture.rewind(Map.of(0, 0L));
        appendUntil(first.appenders().get(0), 10);

        Rewind second = fixture.rewind(Map.of(0, 15L));

        assertThat(second.revoked()).isEqualTo(first.appenders());
        assertThat(second.appenders().get(0).getNextOffset()).isEqualTo(15);
    }

    @Test
    void rewindBelowASavedOffsetReplacesTheAppenderEvenIfTheLogHasTheRecords() throws IOException {
        Rewind first = fixture.rewind(Map.of(0, 0L));
        appendUntil(first.appenders().get(0), 10);
        fixture.log.markSaved(first.cutter().shortenEpoch(cutAll(first), Map.of(0, 5L)));

        Rewind second = fixture.rewind(Map.of(0, 0L));

        assertThat(second.revoked()).isEqualTo(first.appenders());
        assertThat(second.appenders().get(0).getNextOffset()).isEqualTo(10);
        assertThat(second.appenders().get(0).getSavedOffset()).isZero();
    }

    @Test
    void regainedSliceContinuesAfterWhatAnotherWriterSaved() throws IOException {
        Rewind first = fixture.rewind(Map.of(0, 0L, 1, 0L));
        first.appenders().forEach(appender -> appendUntil(appender, 10));

        Rewind second = fixture.rewind(Map.of(0, 0L, 1, 25L));
        appendUntil(second.created().get(0), 30);

        assertThat(second.revoked()).containsExactly(first.appenders().get(1));
        assertThat(readRecords(cutAll(second)))
                .filteredOn(record -> record.slice() == 1)
                .isEqualTo(listRecords(1, 25, 30));
    }

    @Test
    void logOfAnotherJobIsDeleted() {
        appendUntil(fixture.rewind(Map.of(0, 0L)).appenders().get(0), 10);
        fixture.log.sync();

        Rewind rewind =
                fixture.rewind(LogFixture.JOB.toBuilder().setJobUuid("job-2").build(), Map.of(0, 0L));
        fixture.loop.runDueTasks();

        assertThat(rewind.created().get(0).getNextOffset()).isZero();
        assertThat(disk.files).isEmpty();
    }

    @Test
    void logSurvivesAddedSlicesButNotRenumberedOnes() {
        appendUntil(fixture.rewind(createAlign("a"), Map.of(0, 0L)).appenders().get(0), 10);

        assertThat(fixture.rewind(createAlign("a", "b"), Map.of(0, 0L)).created())
                .isEmpty();
        assertThat(fixture.rewind(createAlign("b", "a"), Map.of(0, 0L))
                        .created()
                        .get(0)
                        .getNextOffset())
                .isZero();
    }

    @Test
    void writerWithAFullLogThatGainsASliceMakesProgress() throws IOException {
        SliceAppender busy = fixture.rewind(Map.of(0, 0L)).appenders().get(0);
        appendUntil(busy, Long.MAX_VALUE);
        Rewind rewind = fixture.rewind(Map.of(0, 0L, 1, 0L));
        SliceAppender gained = rewind.created().get(0);

        for (int epoch = 0; epoch < 5; epoch++) {
            long previousOffset = gained.getNextOffset();
            appendUntil(busy, Long.MAX_VALUE);
            appendUntil(gained, Long.MAX_VALUE);
            assertThat(gained.getNextOffset()).isGreaterThan(previousOffset);
            assertThat(fixture.log.getStatistics().bytes()).isLessThanOrEqualTo(MAX_BYTES);
            fixture.log.markSaved(cutAll(rewind));
        }
        assertThat(gained.getSavedOffset()).isEqualTo(gained.getNextOffset());
    }

    @Test
    void liveSliceKeepsAppendingWhileTheBacklogOfAnotherFillsTheLog() throws IOException {
        LogFixture full = new LogFixture(new MemoryLogDisk(), 1 << 20);
        Rewind rewind = full.rewind(Map.of(0, 0L, 1, 0L));
        LogFixture.appendUntil(rewind.appenders().get(0), Long.MAX_VALUE);

        // The live slice gets twice the log's size in all.
        for (long endOffset = 1_000; endOffset <= 50_000; endOffset += 1_000) {
            LogFixture.appendUntil(rewind.appenders().get(1), endOffset);
            LogEpoch epoch = rewind.cutter().shortenEpoch(cutAll(rewind), Map.of(0, 1L, 1, 1_000L));
            assertThat(epoch.getSummary().ranges().get(1).getEndOffset()).isEqualTo(endOffset);
            assertThat(epoch.getSummary().waitingSlices()).containsExactly(0);
            full.log.markSaved(epoch);
        }
    }

    @Test
    void savedRecordsThatABacklogRetainsLeaveSpaceForAnotherSlice() throws IOException {
        LogFixture full = new LogFixture(new MemoryLogDisk(), 1 << 20);
        Rewind rewind = full.rewind(Map.of(0, 0L, 1, 0L, 2, 0L));
        SliceAppender live = rewind.appenders().get(1);

        // Every segment has an unsaved record of slice 0.
        for (int epoch = 1; epoch <= 200; epoch++) {
            LogFixture.appendUntil(rewind.appenders().get(0), epoch);
            long startOffset = live.getNextOffset();
            LogFixture.appendUntil(live, startOffset + 300);
            full.log.markSaved(
                    rewind.cutter().shortenEpoch(cutAll(rewind), Map.of(1, live.getNextOffset() - startOffset)));
        }

        assertThat(full.log.getStatistics().fullCount()).isPositive();
        assertThat(LogFixture.appendRecord(rewind.appenders().get(2), 59)).isEqualTo(AppendStatus.APPENDED);
    }

    @Test
    void largeRecordIsAdmittedBesideTheBacklogOfAnotherSlice() throws IOException {
        LogFixture full = new LogFixture(new MemoryLogDisk(), 1 << 20);
        Rewind rewind = full.rewind(Map.of(0, 0L, 1, 0L));
        SliceAppender waiting = rewind.appenders().get(1);
        byte[] payload = new byte[600_000];

        // Each epoch saves about a quarter of the backlog in the log.
        for (int epoch = 0; epoch < 30; epoch++) {
            LogFixture.appendUntil(rewind.appenders().get(0), Long.MAX_VALUE);
            if (waiting.tryAppend(0, 1, RecordEncoding.JSON, payload, 0, payload.length) == AppendStatus.APPENDED) {
                break;
            }
            full.log.markSaved(rewind.cutter().shortenEpoch(cutAll(rewind), Map.of(0, 4_000L)));
        }

        assertThat(rewind.appenders().get(0).getSavedOffset()).isPositive();
        KnownIssue.expectFailure(
                "A record has over an eighth of",
                () -> assertThat(waiting.getNextOffset()).isOne());
    }

    @Test
    void recordLargerThanTheLogIsAdmittedAlone() throws IOException {
        Rewind rewind = fixture.rewind(Map.of(0, 0L));
        SliceAppender appender = rewind.appenders().get(0);
        byte[] payload = new byte[(int) MAX_BYTES * 2];

        assertThat(appender.tryAppend(0, 1, RecordEncoding.JSON, payload, 0, payload.length))
                .isEqualTo(AppendStatus.APPENDED);
        assertThat(appendRecord(appender, 1)).isEqualTo(AppendStatus.LOG_FULL);
        CompletableFuture<Void> writable = appender.whenWritable();
        assertThat(writable).isNotDone();
        fixture.log.sync();

        fixture.log.markSaved(cutAll(rewind));
        fixture.loop.runDueTasks();

        assertThat(writable).isCompleted();
        assertThat(disk.files).isEmpty();
    }

    @Test
    void blockedAppendContinuesAfterASaveAndEndsOnRevocation() throws Exception {
        Rewind rewind = fixture.rewind(Map.of(0, 0L));
        SliceAppender appender = rewind.appenders().get(0);

        FutureTask<AppendStatus> first = startBlockedAppend(appender);
        fixture.log.markSaved(cutAll(rewind));
        assertThat(first.get(1, TimeUnit.MINUTES)).isEqualTo(AppendStatus.APPENDED);

        FutureTask<AppendStatus> second = startBlockedAppend(appender);
        fixture.log.revokeAppenders();
        assertThat(second.get(1, TimeUnit.MINUTES)).isEqualTo(AppendStatus.REVOKED);
    }

    @Test
    void savedRecordsDoNotAccumulateAtALowRate() throws IOException {
        LogFixture large = new LogFixture(disk, 256 << 20);
        Rewind rewind = large.rewind(Map.of(0, 0L));
        for (int epoch = 1; epoch <= 200; epoch++) {
            appendUntil(rewind.appenders().get(0), epoch * 100L);
            large.log.markSaved(cutAll(rewind));
            assertThat(large.log.getStatistics().bytes()).isZero();
        }
    }

    @Test
    void offsetThatGoesBackIsRefused() {
        SliceAppender appender = fixture.rewind(Map.of(0, 5L)).appenders().get(0);

        assertThatThrownBy(() -> appendRecord(appender, 4))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("continues at offset 5");
    }

    @Test
    void sliceIsIdleOnlyWhileItsSourceConfirmsTheEnd() throws IOException {
        Duration timeout = Duration.ofSeconds(30);
        Rewind rewind = fixture.rewind(Map.of(0, 0L, 1, 0L));
        rewind.appenders().forEach(SliceAppender::markCaughtUp);
        confirmEnd(rewind.appenders().get(0), timeout);

        assertThat(rewind.cutter()
                        .cutEpoch(Long.MAX_VALUE, timeout)
                        .getSummary()
                        .idleSlices())
                .containsExactly(0);

        appendRecord(rewind.appenders().get(0), 0);
        rewind.appenders().get(0).markCaughtUp();
        assertThat(rewind.cutter()
                        .cutEpoch(Long.MAX_VALUE, timeout)
                        .getSummary()
                        .idleSlices())
                .isEmpty();
    }

    @Test
    void outageRestartsTheIdleTimeout() throws IOException {
        Duration timeout = Duration.ofSeconds(30);
        Rewind rewind = fixture.rewind(Map.of(0, 0L));
        SliceAppender appender = rewind.appenders().get(0);
        appender.markCaughtUp();
        fixture.loop.advance(timeout);

        confirmEnd(appender, timeout.minusSeconds(1));
        assertThat(isIdle(rewind, timeout)).isFalse();
        confirmEnd(appender, Duration.ofSeconds(1));
        assertThat(isIdle(rewind, timeout)).isTrue();
    }

    @Test
    void timeSinceTheLastConfirmationDoesNotCountTowardsTheIdleTimeout() throws IOException {
        Rewind rewind = fixture.rewind(Map.of(0, 0L));
        confirmEnd(rewind.appenders().get(0), Duration.ofSeconds(2));
        fixture.loop.advance(Duration.ofSeconds(5));

        assertThat(isIdle(rewind, Duration.ofSeconds(4))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void unreadEndSampleSuspendsIdlenessAndASecondOneRestartsTheTimeout(int sampleCount) throws IOException {
        Duration timeout = Duration.ofSeconds(30);
        Rewind rewind = fixture.rewind(Map.of(0, 0L));
        SliceAppender appender = rewind.appenders().get(0);
        confirmEnd(appender, timeout);

        for (int index = 0; index < sampleCount; index++) {
            appender.addEndSample(index, 5);
        }
        assertThat(isIdle(rewind, timeout)).isFalse();

        appender.tryAdvance(5);
        appender.markCaughtUp();
        assertThat(isIdle(rewind, timeout)).isEqualTo(sampleCount == 1);
    }

    /** Marks the slice as caught up now, and after each second of {@code duration}. */
    private void confirmEnd(SliceAppender appender, Duration duration) {
        appender.markCaughtUp();
        for (int second = 0; second < duration.toSeconds(); second++) {
            fixture.loop.advance(Duration.ofSeconds(1));
            appender.markCaughtUp();
        }
    }

    private static boolean isIdle(Rewind rewind, Duration timeout) throws IOException {
        return !rewind.cutter()
                .cutEpoch(Long.MAX_VALUE, timeout)
                .getSummary()
                .idleSlices()
                .isEmpty();
    }

    @Test
    void sliceWhoseSourceBecomesUnreachableNeverCountsAsIdle() throws IOException {
        Duration timeout = Duration.ofMinutes(5);
        Rewind rewind = fixture.rewind(Map.of(0, 0L));
        rewind.appenders().get(0).markCaughtUp();
        fixture.loop.advance(Duration.ofSeconds(8));
        rewind.appenders().get(0).markCaughtUp();

        for (int second = 0; second < 600; second++) {
            fixture.loop.advance(Duration.ofSeconds(1));
            assertThat(rewind.cutter()
                            .cutEpoch(Long.MAX_VALUE, timeout)
                            .getSummary()
                            .idleSlices())
                    .as("idle slices %d s after the last confirmation", second)
                    .isEmpty();
        }
    }

    private FutureTask<AppendStatus> startBlockedAppend(SliceAppender appender) {
        appendUntil(appender, Long.MAX_VALUE);
        long offset = appender.getNextOffset();
        long fullCount = fixture.log.getStatistics().fullCount();
        FutureTask<AppendStatus> task =
                new FutureTask<>(() -> appender.append(offset, offset + 1, RecordEncoding.JSON, new byte[99], 0, 99));
        new Thread(task).start();
        while (fixture.log.getStatistics().fullCount() == fullCount && !task.isDone()) {
            Thread.onSpinWait();
        }
        assertThat(task).isNotDone();
        return task;
    }

    private static Align createAlign(String... sliceNames) {
        Align.Builder align = Align.newBuilder().setJobUuid("job-1");
        for (String name : sliceNames) {
            align.addSlices(Slice.newBuilder().setName(name));
        }
        return align.build();
    }
}
