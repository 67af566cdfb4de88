package io.epochsink.table.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeSet;
import com.sun.management.ThreadMXBean;
import io.epochsink.table.v1.ReplayedSlice;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Later releases must read the checked-in file of each format version. */
class ReplayedOffsetsTest {
    private static final Path VERSION_1 =
            Path.of("src/test/resources/io/epochsink/table/version-1/replayed-offsets-v1.json");

    @Test
    void version1IsRead() throws IOException {
        ReplayedOffsets offsets = ReplayedOffsets.parseJson(Files.readAllBytes(VERSION_1));

        assertThat(LongStream.range(0, 10).filter(offset -> offsets.containsOffset("parcels-0", offset)))
                .containsExactly(3L, 4L, 7L);
        assertThat(offsets.containsOffset("parcels-1", 1L << 32)).isTrue();
        assertThat(offsets.containsOffset("parcels-1", 3)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 100, 100_000})
    void rangesInAnyOrderGiveTheirUnion(int spacing) {
        Random random = new Random(spacing);
        ReplayedOffsets offsets = new ReplayedOffsets();
        RangeSet<Long> expected = TreeRangeSet.create();
        for (int index = 0; index < 20_000; index++) {
            long start = random.nextLong(50_000L * spacing);
            long end = start + 1 + random.nextInt(3);
            offsets.addRange("a", start, end);
            expected.add(Range.closedOpen(start, end));
            if (random.nextInt(500) == 0) {
                LongStream.rangeClosed(start - 2, end + 2)
                        .forEach(offset ->
                                assertThat(offsets.containsOffset("a", offset)).isEqualTo(expected.contains(offset)));
            }
        }

        ReplayedSlice slice = offsets.toSlices().get(0);
        assertThat(Streams.zip(
                        slice.getStartOffsetsList().stream(),
                        slice.getRangeLengthsList().stream(),
                        (start, length) -> Range.closedOpen(start, start + length)))
                .containsExactlyElementsOf(expected.asRanges());
        assertThat(slice.getStartOffsetsList()).allMatch(offset -> offsets.containsOffset("a", offset));
    }

    /** With a tree node for each, they took 140 bytes of heap. The test counts allocations, which no other test affects. */
    @Test
    void byteOffsetsAllocateNoObjectForEachRecord() {
        int recordCount = 1_000_000;
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long previousBytes = threads.getCurrentThreadAllocatedBytes();

        ReplayedOffsets offsets = new ReplayedOffsets();
        LongStream.range(0, recordCount).forEach(index -> offsets.addRange("a", 100 * index, 100 * index + 1));

        assertThat(offsets.countOffsets()).isEqualTo(recordCount);
        assertThat((threads.getCurrentThreadAllocatedBytes() - previousBytes) / recordCount)
                .isLessThan(80);
    }

    @Test
    void partitionsAreDisjointAndComplete() {
        ReplayedSlice slice = ReplayedSlice.newBuilder()
                .setName("a")
                .addStartOffsets(5)
                .addRangeLengths(10_000_000)
                .build();
        List<OffsetPartition> partitions = OffsetPartition.listPartitions(10_000_000, 4_000_000);
        long totalCount = 0;
        for (OffsetPartition partition : partitions) {
            ReplayedOffsets offsets = new ReplayedOffsets();
            offsets.addSlice(slice, partition);
            totalCount += offsets.countOffsets();

            assertThat(offsets.countOffsets()).isLessThan(5_000_000);
            assertThat(LongStream.range(0, 300).map(index -> 5 + index * 32_768))
                    .allMatch(offset -> offsets.containsOffset("a", offset) == partition.containsOffset("a", offset));
        }
        assertThat(totalCount).isEqualTo(10_000_000);
    }

    @Test
    void laterVersionIsRefused() {
        byte[] json = "{\"format_version\": 2, \"slices\": {}}".getBytes(UTF_8);

        assertThatThrownBy(() -> ReplayedOffsets.parseJson(json))
                .hasMessageContaining("format_version '2', expected 1");
    }
}
