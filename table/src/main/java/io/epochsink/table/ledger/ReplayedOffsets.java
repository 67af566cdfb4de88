package io.epochsink.table.ledger;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsink.table.v1.ReplayedSlice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The source offsets of a job's dead letters that were saved by a replay. Not thread-safe, even for reads. */
public final class ReplayedOffsets {
    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Map<String, OffsetRanges> offsetsBySlice = new TreeMap<>();

    /** Parses the record of release 0.2.0: {@code {"format_version": 1, "slices": {NAME: [[START, END], ...]}}}, whose ranges are half-open. */
    static ReplayedOffsets parseJson(byte[] json) throws IOException {
        JsonNode root = MAPPER.readTree(json);
        checkArgument(
                root.path("format_version").asInt() == FORMAT_VERSION,
                "The replayed offsets have format_version '%s', expected %s",
                root.path("format_version"),
                FORMAT_VERSION);
        ReplayedOffsets offsets = new ReplayedOffsets();
        root.required("slices")
                .forEachEntry((slice, ranges) -> ranges.forEach(range -> offsets.addRange(
                        slice, range.required(0).asLong(), range.required(1).asLong())));
        return offsets;
    }

    public List<ReplayedSlice> toSlices() {
        List<ReplayedSlice> slices = new ArrayList<>();
        offsetsBySlice.forEach((name, offsets) -> {
            ReplayedSlice.Builder slice = ReplayedSlice.newBuilder().setName(name);
            offsets.forEachRange((start, end) -> slice.addStartOffsets(start).addRangeLengths(end - start));
            slices.add(slice.build());
        });
        return slices;
    }

    public long countOffsets() {
        long[] count = {0};
        offsetsBySlice.values().forEach(offsets -> offsets.forEachRange((start, end) -> count[0] += end - start));
        return count[0];
    }

    /** Adds the offsets of {@code slice} that are in {@code partition}. */
    public void addSlice(ReplayedSlice slice, OffsetPartition partition) {
        for (int index = 0; index < slice.getStartOffsetsCount(); index++) {
            partition.filterRange(
                    slice.getName(),
                    slice.getStartOffsets(index),
                    slice.getStartOffsets(index) + slice.getRangeLengths(index),
                    (start, end) -> addRange(slice.getName(), start, end));
        }
    }

    public boolean containsOffset(String slice, long offset) {
        return containsRange(slice, offset, offset + 1);
    }

    public boolean containsAll(ReplayedOffsets other) {
        return countMissingOffsets(other) == 0;
    }

    /** Returns how many offsets of {@code other} this lacks. */
    public long countMissingOffsets(ReplayedOffsets other) {
        long[] count = {0};
        other.offsetsBySlice.forEach((slice, offsets) -> offsets.forEachRange((start, end) -> {
            if (!containsRange(slice, start, end)) {
                count[0] += LongStream.range(start, end)
                        .filter(offset -> !containsOffset(slice, offset))
                        .count();
            }
        }));
        return count[0];
    }

    public void addRange(String slice, long startOffset, long endOffset) {
        offsetsBySlice.computeIfAbsent(slice, unused -> new OffsetRanges()).addRange(startOffset, endOffset);
    }

    private boolean containsRange(String slice, long startOffset, long endOffset) {
        OffsetRanges offsets = offsetsBySlice.get(slice);
        return offsets != null && offsets.containsRange(startOffset, endOffset);
    }
}
