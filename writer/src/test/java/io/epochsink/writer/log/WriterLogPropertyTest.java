package io.epochsink.writer.log;

import static io.epochsink.writer.log.LogFixture.readRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.SliceRange;
import io.epochsink.writer.log.LogFixture.LoggedRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

/** Runs random operations and faults, and compares each epoch with the source, which is a pure function. */
class WriterLogPropertyTest {
    private static final int SLICE_COUNT = 3;
    private static final long MAX_BYTES = 8 << 10;

    enum Operation {
        APPEND,
        APPEND_MANY,
        READ_INCREMENT,
        APPEND_AND_READ_INCREMENT,
        CUT,
        CUT_ALL,
        SHORTEN,
        SAVE,
        REALIGN,
        ANOTHER_WRITER_SAVES,
        RESTART,
        RESTART_WITH_DAMAGE,
        COPY_DISK,
        RESTART_WITH_OLD_DISK,
        FILL_DISK,
        FREE_DISK,
        SPILL_PART,
        CHECK_AGE
    }

    @Property(tries = 1_000)
    void everyEpochEqualsTheSource(@ForAll @Size(max = 150) List<Operation> operations, @ForAll long seed)
            throws IOException {
        Model model = new Model(new Random(seed));
        for (Operation operation : operations) {
            model.apply(operation);
            assertThat(model.fixture.log.getStatistics().bytes()).isLessThanOrEqualTo(MAX_BYTES);
        }
        model.checkProgress();
    }

    @Property(tries = 3_000)
    void badBytesNeverGiveAWrongReplay(@ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int damageCount)
            throws IOException {
        Model model = new Model(new Random(seed));
        for (int index = 0; index < 12; index++) {
            model.apply(Operation.APPEND);
            model.apply(Operation.CUT);
        }
        model.fixture.log.sync();
        for (int index = 0; index < damageCount; index++) {
            model.damageDisk();
        }
        model.restart(model.disk);
        model.checkProgress();
    }

    /** A body with a correct checksum reaches the entry parser. */
    @Property(tries = 5_000)
    void arbitraryFrameBodyGivesValidEntriesOrAnIoException(@ForAll @Size(min = 1, max = 60) byte[] body) {
        SegmentHeader header = SegmentHeader.of(LogIdentity.of(LogFixture.JOB));
        ByteBuffer frame = ByteBuffer.allocate(FrameFormat.HEADER_BYTES + body.length)
                .putInt(body.length)
                .putInt(FrameFormat.computeChecksum(header, body, 0, body.length))
                .put(body);
        MemoryLogDisk disk = new MemoryLogDisk();
        Segment segment = new Segment(new LogFixture(disk, MAX_BYTES).log, 0, header, frame.capacity());
        disk.files.put(Segment.getFileName(0), frame.array());
        List<Extent> extents = List.of(new Extent(segment, 0, frame.capacity()));
        try (EntryReader reader = new EntryReader(disk, extents)) {
            while (reader.next()) {
                assertThat(reader.slice).isNotNegative();
                assertThat(reader.offset).isBetween(reader.startOffset, reader.endOffset - 1);
                assertThat(reader.getPayload().remaining()).isLessThan(body.length);
            }
        } catch (IOException error) {
            assertThat(error).hasMessageContaining("invalid");
        }
    }

    private static boolean isHole(int slice, long offset) {
        return (offset + slice) % 11 > 7;
    }

    private static final class Model {
        final Random random;
        final long[] savedOffsets = new long[SLICE_COUNT];
        final Deque<LogEpoch> unsaved = new ArrayDeque<>();
        /** Those between the latest cut and {@link #mark}. */
        final List<LoggedRecord> earlyRecords = new ArrayList<>();

        LogMark mark;
        long[] cutOffsets;
        MemoryLogDisk disk = new MemoryLogDisk();
        MemoryLogDisk oldDisk = new MemoryLogDisk();
        LogFixture fixture;
        Rewind rewind;

        Model(Random random) {
            this.random = random;
            restart(disk);
        }

        void apply(Operation operation) throws IOException {
            switch (operation) {
                case APPEND -> appendRecords(8);
                case APPEND_MANY -> appendRecords(80);
                case CUT -> cutEpoch(1 + random.nextInt(3_000));
                case CUT_ALL -> cutEpoch(Long.MAX_VALUE);
                case READ_INCREMENT -> readIncrement();
                case APPEND_AND_READ_INCREMENT -> {
                    appendRecords(8);
                    readIncrement();
                }
                case SHORTEN -> shortenLastCut();
                case SAVE -> saveEpoch();
                case REALIGN -> realign();
                case ANOTHER_WRITER_SAVES -> {
                    savedOffsets[random.nextInt(SLICE_COUNT)] += random.nextInt(30);
                    realign();
                }
                case RESTART -> restartWithIntactDisk();
                case RESTART_WITH_DAMAGE -> {
                    damageDisk();
                    restart(disk);
                }
                case COPY_DISK -> oldDisk = disk.copy();
                case RESTART_WITH_OLD_DISK -> restart(oldDisk.copy());
                case FREE_DISK -> disk.capacityBytes = Long.MAX_VALUE;
                case SPILL_PART -> fixture.log.files.writeFrames(random.nextInt(3_000));
                case CHECK_AGE -> {
                    fixture.log.spiller.checkLogs();
                    fixture.loop.runDueTasks();
                }
                case FILL_DISK -> disk.capacityBytes = disk.getUsedBytes() + random.nextInt(500);
            }
        }

        /** Everything that was appended is saved, and then every slice has space. */
        void checkProgress() throws IOException {
            cutEpoch(Long.MAX_VALUE);
            while (!unsaved.isEmpty()) {
                saveEpoch();
            }
            for (SliceAppender appender : rewind.appenders()) {
                assertThat(appender.getSavedOffset()).isEqualTo(appender.getNextOffset());
                assertThat(LogFixture.appendRecord(appender, appender.getNextOffset()))
                        .isEqualTo(AppendStatus.APPENDED);
            }
        }

        void restart(MemoryLogDisk nextDisk) {
            disk = nextDisk;
            fixture = new LogFixture(disk, MAX_BYTES);
            realign();
        }

        void damageDisk() {
            fixture.log.sync();
            if (disk.files.isEmpty()) {
                return;
            }
            List<String> names = disk.listFiles();
            String name = names.get(random.nextInt(names.size()));
            byte[] bytes = disk.files.get(name);
            byte[] other = disk.files.get(names.get(random.nextInt(names.size())));
            if (bytes.length == 0) {
                return;
            }
            int index = random.nextInt(bytes.length);
            switch (random.nextInt(5)) {
                case 0 -> bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                case 1 -> disk.files.put(name, Arrays.copyOf(bytes, index));
                case 2 -> Arrays.fill(bytes, index, Math.min(bytes.length, index + 64), (byte) 0);
                case 3 -> System.arraycopy(other, 0, bytes, index, Math.min(other.length, bytes.length - index));
                default -> disk.files.remove(name);
            }
        }

        private void restartWithIntactDisk() {
            fixture.log.sync();
            Map<Integer, Long> nextOffsets = new TreeMap<>();
            rewind.appenders().forEach(appender -> nextOffsets.put(appender.getSlice(), appender.getNextOffset()));
            boolean isDiskComplete = disk.capacityBytes == Long.MAX_VALUE;
            restart(disk);
            for (SliceAppender appender : rewind.appenders()) {
                if (isDiskComplete && nextOffsets.containsKey(appender.getSlice())) {
                    assertThat(appender.getNextOffset()).isGreaterThanOrEqualTo(nextOffsets.get(appender.getSlice()));
                }
            }
        }

        private void realign() {
            Map<Integer, Long> resumeOffsets = new TreeMap<>();
            for (int slice = 0; slice < SLICE_COUNT; slice++) {
                if (random.nextInt(4) > 0) {
                    resumeOffsets.put(slice, savedOffsets[slice]);
                }
            }
            rewind = fixture.rewind(resumeOffsets);
            unsaved.clear();
            mark = null;
            cutOffsets = savedOffsets.clone();
            assertThat(rewind.revoked()).allMatch(SliceAppender::isClosed);
        }

        private void appendRecords(int count) {
            for (int index = 0; index < count && !rewind.appenders().isEmpty(); index++) {
                SliceAppender appender =
                        rewind.appenders().get(random.nextInt(rewind.appenders().size()));
                long offset = appender.getNextOffset();
                while (isHole(appender.getSlice(), offset)) {
                    offset++;
                }
                AppendStatus status = random.nextInt(4) == 0
                        ? appender.tryAdvance(offset)
                        : LogFixture.appendRecord(appender, offset);
                assertThat(status).isNotEqualTo(AppendStatus.REVOKED);
            }
        }

        private void cutEpoch(long maxPayloadBytes) throws IOException {
            LogEpoch epoch = rewind.cutter().cutEpoch(maxPayloadBytes, Duration.ZERO);
            if (mark != null && !epoch.getSummary().hasBacklog()) {
                earlyRecords.addAll(readRecords(epoch.findInputAfter(mark).orElseThrow()));
                assertThat(earlyRecords).isEqualTo(readRecords(epoch));
            }
            addEpoch(epoch);
        }

        private void readIncrement() {
            if (mark != null) {
                LogMark.Increment increment = mark.findIncrement();
                earlyRecords.addAll(readRecords(increment.records()));
                mark = increment.end();
            }
        }

        private void addEpoch(LogEpoch epoch) {
            for (SliceRange range : epoch.getSummary().ranges()) {
                assertThat(range.getStartOffset()).isEqualTo(cutOffsets[range.getSlice()]);
                cutOffsets[range.getSlice()] = range.getEndOffset();
            }
            checkRecords(epoch);
            unsaved.addLast(epoch);
            mark = epoch.findEndMark().orElse(null);
            earlyRecords.clear();
        }

        private void shortenLastCut() throws IOException {
            if (unsaved.isEmpty()) {
                return;
            }
            LogEpoch epoch = unsaved.removeLast();
            Map<Integer, Long> recordCounts = new TreeMap<>();
            for (SliceRange range : epoch.getSummary().ranges()) {
                cutOffsets[range.getSlice()] = range.getStartOffset();
                recordCounts.put(range.getSlice(), random.nextLong(range.getRecordCount() + 1));
            }
            LogEpoch shortened = rewind.cutter().shortenEpoch(epoch, recordCounts);
            assertThat(shortened.getSummary().ranges())
                    .extracting(SliceRange::getRecordCount)
                    .containsExactlyElementsOf(recordCounts.values());
            addEpoch(shortened);
        }

        private void saveEpoch() {
            if (!unsaved.isEmpty()) {
                LogEpoch epoch = unsaved.removeFirst();
                checkRecords(epoch);
                epoch.getSummary().ranges().forEach(range -> savedOffsets[range.getSlice()] = range.getEndOffset());
                fixture.log.markSaved(epoch);
            }
        }

        private static void checkRecords(LogEpoch epoch) {
            List<LoggedRecord> expected = new ArrayList<>();
            for (SliceRange range : epoch.getSummary().ranges()) {
                List<LoggedRecord> records =
                        LogFixture.listRecords(range.getSlice(), range.getStartOffset(), range.getEndOffset());
                records.removeIf(record -> isHole(record.slice(), record.offset()));
                assertThat(range.getRecordCount()).isEqualTo(records.size());
                expected.addAll(records);
            }
            List<LoggedRecord> actual = readRecords(epoch);
            actual.sort(Comparator.comparingInt(LoggedRecord::slice));
            assertThat(actual).isEqualTo(expected);
        }
    }
}
