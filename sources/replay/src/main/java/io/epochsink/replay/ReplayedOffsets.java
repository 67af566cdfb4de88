package io.epochsink.replay;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** The source offsets of a job's dead letters that were saved by a replay. */
final class ReplayedOffsets {
    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Map<String, RangeSet<Long>> offsetsBySlice = new TreeMap<>();

    /** Parses {@code {"format_version": 1, "slices": {NAME: [[START, END], ...]}}}, whose ranges are half-open. */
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

    byte[] encodeJson() throws IOException {
        ObjectNode root = MAPPER.createObjectNode().put("format_version", FORMAT_VERSION);
        ObjectNode slices = root.putObject("slices");
        offsetsBySlice.forEach((slice, offsets) -> {
            ArrayNode ranges = slices.putArray(slice);
            offsets.asRanges()
                    .forEach(range ->
                            ranges.addArray().add(range.lowerEndpoint()).add(range.upperEndpoint()));
        });
        return MAPPER.writeValueAsBytes(root);
    }

    boolean containsOffset(String slice, long offset) {
        RangeSet<Long> offsets = offsetsBySlice.get(slice);
        return offsets != null && offsets.contains(offset);
    }

    void addRange(String slice, long startOffset, long endOffset) {
        offsetsBySlice
                .computeIfAbsent(slice, unused -> TreeRangeSet.create())
                .add(Range.closedOpen(startOffset, endOffset));
    }
}
