package io.epochsink.writer.log;

import static io.epochsink.writer.log.LogFixture.appendRecord;
import static io.epochsink.writer.log.LogFixture.appendUntil;
import static io.epochsink.writer.log.LogFixture.cutAll;
import static io.epochsink.writer.log.LogFixture.listRecords;
import static io.epochsink.writer.log.LogFixture.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.knownissues.KnownIssue;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.testing.ManualEventLoop;
import io.epochsink.writer.staging.RecordEncoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogSpillerTest {
    private static final long MEMORY_BYTES = 1 << 20;

    private final ManualEventLoop loop = new ManualEventLoop();

    /** The disk hangs for as long as a test does not run these tasks. */
    private final ManualEventLoop diskTasks = new ManualEventLoop();

    private final LogSpiller spiller = new LogSpiller(MEMORY_BYTES, diskTasks);
    private final MemoryLogDisk disk = new MemoryLogDisk();
    private final LogFixture fixture = openLog(disk);
    private final Rewind rewind = fixture.rewind(Map.of(0, 0L));
    private final SliceAppender appender = rewind.appenders().get(0);

    @Test
    void onlyRecordsThatStayUnsavedForAnIntervalAreWrittenAndSynced() throws IOException {
        for (int interval = 1; interval <= 3; interval++) {
            fixture.log.markSaved(cutAll(rewind));
            appendUntil(appender, interval * 1_000L);
            checkLogs();
        }
        assertThat(disk.files).isEmpty();
        assertThat(disk.syncCount).isZero();

        checkLogs();

        assertThat(disk.syncCount).isOne();
        assertThat(spiller.memory.getUsedBytes()).isZero();
        assertThat(readRecords(cutAll(openLog(disk.copy()).rewind(Map.of(0, 2_000L)))))
                .isEqualTo(listRecords(0, 2_000, 3_000));
    }

    @Test
    void backlogBeyondTheBudgetMovesToTheDiskWhileAnEpochIsUnread() throws IOException {
        appendUntil(appender, 1_000);
        LogEpoch first = cutAll(rewind);

        while (appender.getNextOffset() < 100_000) {
            appendUntil(appender, 100_000);
            assertThat(spiller.memory.getUsedBytes()).isLessThanOrEqualTo(MEMORY_BYTES);
            CompletableFuture<Void> writable = appender.whenWritable();
            diskTasks.runDueTasks();
            loop.runDueTasks();
            assertThat(writable).isDone();
        }

        assertThat(disk.getUsedBytes()).isGreaterThan(3 * MEMORY_BYTES);
        assertThat(readRecords(first)).isEqualTo(listRecords(0, 0, 1_000));
        LogEpoch second = cutAll(rewind);
        assertThat(readRecords(second)).isEqualTo(listRecords(0, 1_000, 100_000));
        fixture.log.markSaved(second);
        diskTasks.runDueTasks();
        assertThat(disk.files).isEmpty();
        assertThat(spiller.memory.getUsedBytes()).isZero();
    }

    @Test
    void fullDiskCausesBackpressureAndLosesNoRecord() throws IOException {
        disk.capacityBytes = 1_000;
        for (int epochIndex = 0; epochIndex < 3; epochIndex++) {
            long startOffset = appender.getNextOffset();
            appendUntil(appender, Long.MAX_VALUE);
            checkLogs();
            assertThat(fixture.log.getStatistics().bytes()).isBetween(MEMORY_BYTES / 4, MEMORY_BYTES);

            LogEpoch epoch = cutAll(rewind);
            assertThat(readRecords(epoch)).isEqualTo(listRecords(0, startOffset, appender.getNextOffset()));
            fixture.log.markSaved(epoch);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 1_000, 300_000})
    void spillContinuesAfterATornWrite(int capacityBytes) throws IOException {
        disk.capacityBytes = capacityBytes;
        appendUntil(appender, 10_000);
        checkLogs();
        checkLogs();
        assertThat(fixture.log.isDiskFailing()).isTrue();

        disk.capacityBytes = Long.MAX_VALUE;
        checkLogs();

        assertThat(fixture.log.isDiskFailing()).isFalse();
        assertThat(readRecords(cutAll(openLog(disk).rewind(Map.of(0, 0L))))).isEqualTo(listRecords(0, 0, 10_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stalledLogsOnABrokenDiskLeaveMemoryForAHealthyLog(boolean isHung) throws IOException {
        List<SliceAppender> stalled = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            MemoryLogDisk fullDisk = new MemoryLogDisk();
            fullDisk.capacityBytes = 0;
            stalled.add(openLog(fullDisk).rewind(Map.of(0, 0L)).appenders().get(0));
        }

        for (int epoch = 1; epoch <= 100; epoch++) {
            stalled.forEach(each -> appendUntil(each, each.getNextOffset() + 100));
            appendUntil(appender, epoch * 2_000L);
            assertThat(appender.getNextOffset()).isEqualTo(epoch * 2_000L);
            assertThat(spiller.memory.getUsedBytes()).isLessThanOrEqualTo(MEMORY_BYTES);
            fixture.log.markSaved(cutAll(rewind));
            spiller.checkLogs();
            if (!isHung) {
                diskTasks.runDueTasks();
            }
        }

        assertThat(stalled).allMatch(each -> each.getNextOffset() < 2_000);
        assertThat(disk.files).isEmpty();
        fixture.log.revokeAppenders();
        assertThat(fixture.log.close()).isCompleted();
    }

    /** With 100 stalled logs the healthy one is the largest, so its own spill fails, and it is limited to its share. */
    @ParameterizedTest
    @CsvSource({"1, 1000", "4, 1000", "100, 10"})
    void burstOfStalledLogsOnAFullDiskDoesNotStopAHealthyLog(int stalledLogCount, int recordCount) throws IOException {
        disk.capacityBytes = 0;
        List<SliceAppender> stalled = new ArrayList<>();
        for (int index = 0; index < stalledLogCount; index++) {
            stalled.add(openLog(disk).rewind(Map.of(0, 0L)).appenders().get(0));
        }
        while (spiller.memory.getUsedBytes() <= MEMORY_BYTES / 4 * 3) {
            stalled.forEach(each -> appendUntil(each, each.getNextOffset() + 1));
        }
        appendUntil(appender, 1_000);

        for (int epoch = 1; epoch <= 30; epoch++) {
            diskTasks.runDueTasks();
            fixture.log.markSaved(cutAll(rewind));
            long endOffset = appender.getNextOffset() + recordCount;
            appendUntil(appender, endOffset);
            assertThat(appender.getNextOffset()).isEqualTo(endOffset);
            if (epoch % 3 == 0) {
                checkLogs();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logOfADeletedJobOnAFullDiskLeavesMemoryForAnotherLog(boolean isHung) throws IOException {
        disk.capacityBytes = 0;
        LogFixture deleted = openLog(disk);
        appendUntil(deleted.rewind(Map.of(0, 0L)).appenders().get(0), Long.MAX_VALUE);
        deleted.log.revokeAppenders();
        for (int index = 0; index < 10; index++) {
            spiller.checkLogs();
            if (!isHung) {
                diskTasks.runDueTasks();
            }
        }

        appendUntil(appender, Long.MAX_VALUE);

        assertThat(fixture.log.getStatistics().bytes()).isGreaterThan(MEMORY_BYTES / 4);
        assertThat(deleted.rewind(Map.of(0, 0L)).appenders().get(0).getNextOffset())
                .isZero();
    }

    @Test
    void largeRecordsOfAStalledJobOnAFullDiskLeaveMemoryForAnotherLog() {
        disk.capacityBytes = 0;
        byte[] payload = new byte[(int) MEMORY_BYTES / 40];
        Map<Integer, Long> offsets =
                IntStream.range(0, 64).boxed().collect(Collectors.toMap(slice -> slice, slice -> 0L));
        for (SliceAppender stalled : openLog(disk).rewind(offsets).appenders()) {
            var unused = stalled.tryAppend(0, 1, 0, RecordEncoding.JSON, payload, 0, payload.length);
        }
        for (int index = 0; index < 10; index++) {
            checkLogs();
        }

        AppendStatus status = appender.tryAppend(0, 1, 0, RecordEncoding.JSON, payload, 0, payload.length);

        KnownIssue.expectFailure(
                "A log disk is full or hung", () -> assertThat(status).isEqualTo(AppendStatus.APPENDED));
    }

    @Test
    void discardedRecordsAreNotReplayedAfterAKill() {
        appendUntil(appender, 100);
        fixture.log.sync();

        fixture.log.discardRecords();

        Rewind restarted = openLog(disk.copy()).rewind(Map.of(0, 10L));
        assertThat(restarted.appenders().get(0).getNextOffset()).isEqualTo(10);
    }

    @Test
    void discardRevokesAnAppenderOnlyAfterItsFilesAreDeleted() {
        appendUntil(appender, 100);
        fixture.log.sync();
        List<AppendStatus> statuses = new ArrayList<>();
        disk.beforeDelete = () -> {
            assertThat(appender.isClosed()).isFalse();
            statuses.add(appender.tryAdvance(200));
        };

        fixture.log.discardRecords();

        assertThat(statuses).containsOnly(AppendStatus.LOG_FULL);
        assertThat(appender.isClosed()).isTrue();
        assertThat(appender.whenWritable()).isDone();
        assertThat(fixture.rewind(Map.of(0, 0L)).appenders().get(0).tryAdvance(1))
                .isEqualTo(AppendStatus.APPENDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 9, 10})
    void appendThatRunsOutOfHeapLeavesNoPartialRecord(int failingAllocation) throws IOException {
        LogMemory memory = new LogMemory(MEMORY_BYTES) {
            private int allocationCount;

            @Override
            byte[] allocatePage(int pageBytes) {
                if (++allocationCount == failingAllocation) {
                    throw new OutOfMemoryError("Java heap space");
                }
                return super.allocatePage(pageBytes);
            }
        };
        LogFixture failing = new LogFixture(new MemoryLogDisk(), 1 << 30, loop, new LogSpiller(memory, diskTasks));
        Rewind started = failing.rewind(Map.of(0, 0L));
        SliceAppender slice = started.appenders().get(0);
        assertThatThrownBy(() -> appendUntil(slice, 2_000)).isInstanceOf(OutOfMemoryError.class);

        appendUntil(slice, 2_000);

        LogEpoch epoch = cutAll(started);
        assertThat(readRecords(epoch)).isEqualTo(listRecords(0, 0, 2_000));
        failing.log.markSaved(epoch);
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void spillThatOutlastsItsClientEndsAfterTheCurrentWrite() throws IOException {
        appendUntil(appender, Long.MAX_VALUE);
        fixture.log.revokeAppenders();
        CompletableFuture<Void> closed = fixture.log.close();
        disk.beforeAppend = spiller::stopWrites;

        diskTasks.runDueTasks();

        assertThat(closed).isCompleted();
        Rewind restarted = openLog(disk).rewind(Map.of(0, 0L));
        long endOffset = restarted.appenders().get(0).getNextOffset();
        assertThat(endOffset).isBetween(1L, appender.getNextOffset() / 2);
        assertThat(readRecords(cutAll(restarted))).isEqualTo(listRecords(0, 0, endOffset));
    }

    @Test
    void saveOfOneLogLetsAnotherAppend() throws IOException {
        appendUntil(appender, Long.MAX_VALUE);
        SliceAppender other =
                openLog(new MemoryLogDisk()).rewind(Map.of(0, 0L)).appenders().get(0);
        assertThat(appendRecord(other, 0)).isEqualTo(AppendStatus.APPENDED);
        appendUntil(other, Long.MAX_VALUE);
        CompletableFuture<Void> writable = other.whenWritable();
        assertThat(writable).isNotDone();

        fixture.log.markSaved(cutAll(rewind));
        loop.runDueTasks();

        assertThat(writable).isDone();
        assertThat(appendRecord(other, other.getNextOffset())).isEqualTo(AppendStatus.APPENDED);
    }

    @Test
    void spillContinuesIfTheMemoryIsRefilledMeanwhile() {
        LogSpiller refilled = new LogSpiller(16 * MEMORY_BYTES, diskTasks);
        MemoryLogDisk slowDisk = new MemoryLogDisk();
        SliceAppender fast = new LogFixture(slowDisk, 1 << 30, loop, refilled)
                .rewind(Map.of(0, 0L))
                .appenders()
                .get(0);
        slowDisk.beforeAppend = () -> appendUntil(fast, 500_000);
        appendUntil(fast, 500_000);

        diskTasks.runDueTasks();

        assertThat(fast.getNextOffset()).isEqualTo(500_000);
        assertThat(refilled.memory.getUsedBytes()).isLessThanOrEqualTo(12 * MEMORY_BYTES);
    }

    @Test
    void recordLargerThanTheBudgetIsAdmittedAfterASpill() {
        byte[] payload = new byte[2 * (int) MEMORY_BYTES];
        appendUntil(appender, 15_000);
        assertThat(appender.tryAppend(15_000, 15_001, RecordEncoding.JSON, payload, 0, payload.length))
                .isEqualTo(AppendStatus.LOG_FULL);

        diskTasks.runDueTasks();

        assertThat(appender.tryAppend(15_000, 15_001, RecordEncoding.JSON, payload, 0, payload.length))
                .isEqualTo(AppendStatus.APPENDED);
    }

    @Test
    void recordsOfRevokedSlicesLeaveTheMemory() {
        appendUntil(appender, 100);
        fixture.log.revokeAppenders();

        checkLogs();

        assertThat(spiller.memory.getUsedBytes()).isZero();
        assertThat(fixture.rewind(Map.of(0, 0L)).appenders().get(0).getNextOffset())
                .isEqualTo(100);
    }

    @Test
    void concurrentAppendsSpillsAndReadsKeepEveryRecord(@TempDir Path directory) throws Exception {
        ExecutorService executor = Executors.newCachedThreadPool();
        LogSpiller shared = new LogSpiller(256 << 10, executor);
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            LogDisk files = new FileLogDisk(directory.resolve("w" + index));
            WriterLog log = new WriterLog("Writer", files, 4 << 20, shared, System::nanoTime, executor);
            results.add(CompletableFuture.runAsync(() -> saveConcurrently(log, shared, executor), executor));
        }

        for (CompletableFuture<Void> result : results) {
            assertThat(result).succeedsWithin(Duration.ofMinutes(2));
        }
        assertThat(shared.memory.getUsedBytes()).isZero();
        executor.shutdown();
    }

    private static void saveConcurrently(WriterLog log, LogSpiller shared, ExecutorService executor) {
        long endOffset = 200_000;
        log.recover();
        Rewind started = log.rewind(
                LogFixture.JOB,
                WriterAssignment.newBuilder().addSlices(0).addResumeOffsets(0).build());
        SliceAppender slice = started.appenders().get(0);
        executor.execute(() -> {
            while (slice.getNextOffset() < endOffset && !slice.isClosed()) {
                appendUntil(slice, endOffset);
                slice.whenWritable().join();
            }
        });
        try {
            while (slice.getSavedOffset() < endOffset) {
                LogEpoch epoch = started.cutter().cutEpoch(100_000, Duration.ZERO);
                shared.checkLogs();
                long cutOffset = epoch.getSummary().ranges().get(0).getEndOffset();
                assertThat(readRecords(epoch)).isEqualTo(listRecords(0, slice.getSavedOffset(), cutOffset));
                log.markSaved(epoch);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        } finally {
            log.revokeAppenders();
            log.close().join();
        }
    }

    private LogFixture openLog(LogDisk logDisk) {
        return new LogFixture(logDisk, 1 << 30, loop, spiller);
    }

    private void checkLogs() {
        spiller.checkLogs();
        diskTasks.runDueTasks();
    }
}
