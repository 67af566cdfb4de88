package io.epochsink.writer.deduplication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.KeyFileNames;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.Deduplication;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.KeyFileReference;
import io.epochsink.protocol.v1.KeyHistory;
import io.epochsink.protocol.v1.RecordSelection;
import io.epochsink.writer.record.JobFailureException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EpochKeysTest {
    private static final long WINDOW_MILLIS = 10_000;
    private static final Align TIME_WINDOW =
            createAlign(Deduplication.newBuilder().setWindowMs(WINDOW_MILLIS));

    private record Event(int slice, long key, long unixMillis) {}

    private final Map<String, byte[]> files = new HashMap<>();
    private KeyWindows windows = new KeyWindows(1 << 30);
    private KeyPositions positions = KeyPositions.NONE;
    private long epoch;
    private int readCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 256, 3_000})
    void dropsExactlyTheKeysOfTheLastRowsThroughRewindsAndLoads(int windowCount) {
        List<Event> events = createEvents(windowCount, 2L * windowCount);
        List<Event> expected = new ArrayList<>();
        Map<Integer, List<Long>> keysBySlice = new HashMap<>();
        for (Event event : events) {
            List<Long> keys = keysBySlice.computeIfAbsent(event.slice(), unused -> new ArrayList<>());
            if (!keys.subList(Math.max(0, keys.size() - windowCount), keys.size())
                    .contains(event.key())) {
                keys.add(event.key());
                expected.add(event);
            }
        }

        Align align = createAlign(Deduplication.newBuilder().setWindowRecordCount(windowCount));
        assertThat(stageWithFaults(align, events, windowCount)).isEqualTo(expected);
        assertThat(readCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void backlogGivesTheSameRowsAsSmallEpochsWithFaults(int seed) {
        List<Event> events = createEvents(seed, 2 * WINDOW_MILLIS);
        List<Event> backlogRows = stageEpoch(TIME_WINDOW, events);
        positions = KeyPositions.NONE;

        assertThat(stageWithFaults(TIME_WINDOW, events, seed)).isEqualTo(backlogRows);
        Map<List<Long>, Long> lastTimes = new HashMap<>();
        for (Event row : backlogRows) {
            Long previous = lastTimes.put(List.of((long) row.slice(), row.key()), row.unixMillis());
            assertThat(previous == null || row.unixMillis() - previous > WINDOW_MILLIS)
                    .as("P12 for %s", row)
                    .isTrue();
        }
        assertThat(lastTimes).hasSize((int) events.stream()
                .map(event -> List.of(event.slice(), event.key()))
                .distinct()
                .count());
        assertThat(backlogRows).hasSizeGreaterThan(lastTimes.size());
    }

    @ParameterizedTest
    @CsvSource({
        "1, 9223372036854775807",
        "1, 0",
        "200, 9000000000000",
        "200, -9223372036854775808",
        "300, 9000000000000"
    })
    void wrongTimestampsNeitherEmptyNorEnlargeTheWindow(int runLength, long wrongMillis) {
        List<Event> events = LongStream.range(0, 100_000)
                .mapToObj(index -> new Event(0, index, index % 2_000 < runLength ? wrongMillis : 1_000_000 + index))
                .toList();
        for (List<Event> part : Lists.partition(events, 500)) {
            stageEpoch(TIME_WINDOW, part);
            KeyHistory history = positions.getHistory(0);
            assertThat(history.getEndIndex() - history.getFirstIndex())
                    .isBetween(
                            Math.min(history.getEndIndex(), WINDOW_MILLIS - (runLength > 200 ? 1_024 : 0)),
                            5 * WINDOW_MILLIS / 2);
        }
    }

    @Test
    void earlierStagingCannotUseAWindowThatALaterOneHasTaken() {
        EpochKeys earlier = windows.beginStaging();
        EpochKeys.SliceKeys earlierKeys = earlier.getKeys(TIME_WINDOW, positions, 0);
        earlierKeys.addKey(computeDigest(1), 0);
        EpochKeys neverStarted = windows.beginStaging();

        assertThat(windows.beginStaging().getKeys(TIME_WINDOW, positions, 0).containsKey(computeDigest(1)))
                .isFalse();
        assertThatThrownBy(() -> earlierKeys.addKey(computeDigest(2), 0)).isInstanceOf(StaleKeysException.class);
        assertThatThrownBy(() -> earlier.encodeKeys(TIME_WINDOW, 1)).isInstanceOf(StaleKeysException.class);
        assertThatThrownBy(() -> neverStarted.getKeys(TIME_WINDOW, positions, 0))
                .isInstanceOf(StaleKeysException.class);
    }

    @Test
    void evictsOtherSlicesAndFailsOnlyIfOneStagingExceedsTheMemory() {
        windows = new KeyWindows(32 * 1_500);
        for (int slice = 0; slice < 2; slice++) {
            assertThat(stageEpoch(TIME_WINDOW, createRange(slice, 1_000))).hasSize(1_000);
        }

        assertThat(stageEpoch(TIME_WINDOW, createRange(0, 1_001))).hasSize(1);
        assertThat(readCount).isEqualTo(1);
        assertThatThrownBy(() -> stageEpoch(TIME_WINDOW, createRange(0, 2_000)))
                .isInstanceOf(JobFailureException.class)
                .hasMessageContaining("whose heap allows 1500");
    }

    /** The file has the keys 0 to 299 of slice 0. */
    @Test
    void readsVersion1() throws IOException {
        byte[] content = Resources.toByteArray(Resources.getResource(EpochKeysTest.class, "keys-v1.bin"));
        KeyFileReference file = KeyFileReference.newBuilder()
                .setEpoch(1)
                .setChecksum(KeyFileNames.computeChecksum(content))
                .build();
        files.put(KeyFileNames.formatName(file), content);
        positions = new KeyPositions(
                Map.of(
                        0,
                        KeyHistory.newBuilder()
                                .setLastFile(file)
                                .setFirstEpoch(1)
                                .setEndIndex(300)
                                .build()),
                List.of());
        epoch = 1;

        assertThat(stageEpoch(TIME_WINDOW, createRange(0, 301))).containsExactly(new Event(0, 300, 300));
    }

    private static Align createAlign(Deduplication.Builder settings) {
        return Align.newBuilder()
                .setJobUuid("job")
                .setSpec(JobSpec.newBuilder().setDeduplication(settings))
                .build();
    }

    private static List<Event> createRange(int slice, int count) {
        return LongStream.range(0, count)
                .mapToObj(key -> new Event(slice, key, key))
                .toList();
    }

    /** A third of the events repeat the key of one that is up to {@code maxDistance} earlier. */
    private static List<Event> createEvents(long seed, long maxDistance) {
        Random random = new Random(seed);
        List<Event> events = new ArrayList<>();
        for (int index = 0; index < 60_000; index++) {
            Event original = index > 0 && random.nextInt(3) == 0
                    ? events.get(index - 1 - (int) random.nextLong(Math.min(index, maxDistance)))
                    : new Event(random.nextInt(3), index, 0);
            events.add(new Event(original.slice(), original.key(), index + random.nextInt(500)));
        }
        return events;
    }

    /** Discards some stagings, rewinds over up to six epochs, and sometimes loses the memory. */
    private List<Event> stageWithFaults(Align align, List<Event> events, long seed) {
        record State(KeyPositions positions, long epoch, int eventCount, int rowCount) {}
        Random random = new Random(seed);
        List<Event> rows = new ArrayList<>();
        List<State> states = new ArrayList<>(List.of(new State(positions, epoch, 0, 0)));
        while (Iterables.getLast(states).eventCount() < events.size()) {
            if (random.nextInt(8) == 0) {
                states.subList(Math.max(1, states.size() - 1 - random.nextInt(6)), states.size())
                        .clear();
            }
            if (random.nextInt(30) == 0) {
                windows = new KeyWindows(1 << 30);
            }
            State state = Iterables.getLast(states);
            positions = state.positions();
            epoch = state.epoch();
            rows.subList(state.rowCount(), rows.size()).clear();
            int end = Math.min(events.size(), state.eventCount() + random.nextInt(random.nextBoolean() ? 5 : 900));
            rows.addAll(stageEpoch(align, events.subList(state.eventCount(), end)));
            states.add(new State(positions, epoch, end, rows.size()));
        }
        return rows;
    }

    @CanIgnoreReturnValue
    private List<Event> stageEpoch(Align align, List<Event> events) {
        EpochKeys keys = windows.beginStaging();
        KeyPositions start = new KeyPositions(
                positions.histories(),
                events.stream().map(Event::slice).distinct().toList());
        keys.loadKeys(align, start, file -> {
                    readCount++;
                    return CompletableFuture.completedFuture(files.get(KeyFileNames.formatName(file)));
                })
                .join();
        List<Event> rows = new ArrayList<>();
        for (Event event : events) {
            EpochKeys.SliceKeys slice = keys.getKeys(align, start, event.slice());
            if (!slice.containsKey(computeDigest(event.key()))) {
                slice.addKey(computeDigest(event.key()), event.unixMillis());
                rows.add(event);
            }
        }
        keys.encodeKeys(align, ++epoch).ifPresent(file -> {
            files.put(file.name(), file.content());
            positions = positions.applyUpdates(RecordSelection.newBuilder()
                    .addAllKeyUpdates(file.updates())
                    .build());
        });
        return rows;
    }

    /** Many keys share a bucket, and differ only in the last word. */
    private static int[] computeDigest(long key) {
        return new int[] {(int) (key / 4 * 0x9E3779B9L), 1, 2, (int) key};
    }
}
