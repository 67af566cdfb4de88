package io.epochsink.writer.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.writer.log.EpochCutter;
import io.epochsink.writer.log.LogEpoch;
import io.epochsink.writer.log.LogFixture;
import io.epochsink.writer.log.MemoryLogDisk;
import io.epochsink.writer.log.Rewind;
import io.epochsink.writer.log.SliceAppender;
import io.epochsink.writer.staging.RecordCursor;
import io.epochsink.writer.staging.StagingInput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fairness between the slices of a group whose budget is a few files per epoch. */
class GroupCutterTest {
    private static final int EPOCH_COUNT = 100;

    private final Map<Integer, SliceAppender> appendersBySlice = new HashMap<>();
    private final List<EpochCutter> cutters = new ArrayList<>();

    @Test
    void membersThatStagedManyRecordsDoNotStarveBehindSlowMember() {
        for (int slice = 0; slice < 4; slice++) {
            addMember(List.of(slice));
            appendUntil(slice, 2_000);
        }

        // The first 1,000 records of slices 0 to 2 share a partition. Every other record has its own.
        assertBoundedWait(
                cursor -> cursor.getSlice() < 3 && cursor.getOffset() < 1_000 ? -1 : getUniquePartition(cursor));
    }

    @Test
    void sliceDoesNotStarveWhileAnotherSliceOfItsMemberIsStaged() {
        addMember(List.of(0, 1));
        addMember(List.of(2));
        appendUntil(0, 2_000);
        appendUntil(1, 2_000);
        appendUntil(2, 2_000);

        // Slice 1 shares the partitions of slice 2, with ten times as many records in each.
        assertBoundedWait(cursor -> switch (cursor.getSlice()) {
            case 0 -> -1 - cursor.getOffset();
            case 1 -> cursor.getOffset() / 10;
            default -> cursor.getOffset();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 500_000})
    void liveSliceIsStagedInEveryEpochBesideABackfillInItsLog(int backfillRecordCount) {
        addMember(List.of(0, 1));
        appendUntil(0, backfillRecordCount);
        GroupCutter cutter = createCutter();

        assertThat(stageFiles(cutter, 5, RecordCursor::getOffset)).isEqualTo(Map.of(0, 5L));

        for (int epoch = 1; epoch <= 7; epoch++) {
            appendUntil(1, 3L * epoch);

            assertThat(stageFiles(cutter, 5, cursor -> cursor.getSlice() == 1 ? -1 : cursor.getOffset()))
                    .containsEntry(1, 3L)
                    .containsKey(0);
        }
    }

    @Test
    void backfillDoesNotStarveBehindAnEarlierBackfillInItsLog() {
        addMember(List.of(0, 1));
        appendUntil(0, 2_000);
        appendUntil(1, 2_000);

        assertBoundedWait(GroupCutterTest::getUniquePartition);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 16", "4, 1, 8", "60, 1, 4", "60, 12, 12", "60, 1000, 16"})
    void slowEpochLowersTheNextLimitUnlessItsFilesAreSmall(int stagingSeconds, int fileCount, int expectedMebibytes) {
        addMember(List.of(0));
        appendUntil(0, 2_500_000);
        GroupCutter cutter = createCutter();
        List<LogEpoch> first = cutter.cutEpoch(fileCount, false);
        cutter.recordReportedEpoch(first, first, fileCount, false);

        cutter.recordStagingTime(Duration.ofSeconds(stagingSeconds), fileCount);

        assertThat(cutter.cutEpoch(fileCount, false).get(0).getPayloadBytes() >> 20)
                .isEqualTo(expectedMebibytes);
    }

    private GroupCutter createCutter() {
        return new GroupCutter(cutters, Duration.ofMinutes(1), GroupCutter.History.NONE);
    }

    private static long getUniquePartition(RecordCursor cursor) {
        return ((long) cursor.getSlice() << 32) + cursor.getOffset();
    }

    private void addMember(List<Integer> slices) {
        Rewind rewind = new LogFixture(new MemoryLogDisk(), 64 << 20)
                .rewind(slices.stream().collect(Collectors.toMap(slice -> slice, slice -> 0L)));
        rewind.appenders().forEach(appender -> appendersBySlice.put(appender.getSlice(), appender));
        cutters.add(rewind.cutter());
    }

    private void appendUntil(int slice, long endOffset) {
        LogFixture.appendUntil(Objects.requireNonNull(appendersBySlice.get(slice)), endOffset);
    }

    private void assertBoundedWait(ToLongFunction<RecordCursor> partitioner) {
        GroupCutter cutter = createCutter();
        int[] lastStagedEpochs = new int[appendersBySlice.size()];
        int maxOmittedEpochCount = 0;
        for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
            for (int slice : stageFiles(cutter, 1, partitioner).keySet()) {
                lastStagedEpochs[slice] = epoch;
            }
            for (int lastStagedEpoch : lastStagedEpochs) {
                maxOmittedEpochCount = Math.max(maxOmittedEpochCount, epoch - lastStagedEpoch);
            }
        }
        assertThat(maxOmittedEpochCount).isLessThan(8 + cutters.size());
    }

    /** Stages the first {@code maxFileCount} partitions, and returns the record counts by slice. */
    private static Map<Integer, Long> stageFiles(
            GroupCutter cutter, int maxFileCount, ToLongFunction<RecordCursor> partitioner) {
        List<LogEpoch> offered = cutter.cutEpoch(maxFileCount, false);
        Map<Integer, Long> recordCounts = new HashMap<>();
        BitSet truncatedSlices = new BitSet();
        Set<Long> partitions = new HashSet<>();
        for (StagingInput input : cutter.listInputs(offered)) {
            try (RecordCursor cursor = input.cursors().get()) {
                while (cursor.next()) {
                    long partition = partitioner.applyAsLong(cursor);
                    if (partitions.size() < maxFileCount && !truncatedSlices.get(cursor.getSlice())) {
                        partitions.add(partition);
                    }
                    if (!partitions.contains(partition)) {
                        truncatedSlices.set(cursor.getSlice());
                    } else if (!truncatedSlices.get(cursor.getSlice())) {
                        recordCounts.merge(cursor.getSlice(), 1L, Long::sum);
                    }
                }
            }
        }
        cutter.recordReportedEpoch(offered, cutter.shortenEpoch(offered, recordCounts), partitions.size(), false);
        return recordCounts;
    }
}
