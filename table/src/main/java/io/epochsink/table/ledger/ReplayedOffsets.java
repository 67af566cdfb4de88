package io.epochsink.table.ledger;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochsink.table.v1.ReplayedSlice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The source offsets of a job's dead letters that were saved by a replay. */
public final class ReplayedOffsets {
    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Map<String, RangeSet<Long>> offsetsBySlice = new TreeMap<>();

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
            offsets.asRanges()
                    .forEach(range -> slice.addStartOffsets(range.lowerEndpoint())
                            .addRangeLengths(range.upperEndpoint() - range.lowerEndpoint()));
            slices.add(slice.build());
        });
        return slices;
    }

    public long countOffsets() {
        return offsetsBySlice.values().stream()
                .flatMap(offsets -> offsets.asRanges().stream())
                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }

    public void addSlice(ReplayedSlice slice) {
        for (int index = 0; index < slice.getStartOffsetsCount(); index++) {
            addRange(
                    slice.getName(),
                    slice.getStartOffsets(index),
                    slice.getStartOffsets(index) + slice.getRangeLengths(index));
        }
    }

    public boolean containsOffset(String slice, long offset) {
        RangeSet<Long> offsets = offsetsBySlice.get(slice);
        return offsets != null && offsets.contains(offset);
    }

    public boolean containsAll(ReplayedOffsets other) {
        return other.offsetsBySlice.entrySet().stream()
                .allMatch(slice -> offsetsBySlice
                        .getOrDefault(slice.getKey(), TreeRangeSet.create())
                        .enclosesAll(slice.getValue()));
    }

    public void addRange(String slice, long startOffset, long endOffset) {
        offsetsBySlice
                .computeIfAbsent(slice, unused -> TreeRangeSet.create())
                .add(Range.closedOpen(startOffset, endOffset));
    }
}
