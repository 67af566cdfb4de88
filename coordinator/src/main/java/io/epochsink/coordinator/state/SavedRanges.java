package io.epochsink.coordinator.state;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.epochsink.protocol.FileIdentities;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Slice;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The offsets of each slice that a job has saved. */
public final class SavedRanges {
    private record SliceKey(String name, String identity) {
        static SliceKey of(Slice slice) {
            return new SliceKey(slice.getName(), slice.getIdentity());
        }
    }

    private record OffsetRange(long start, long end) {
        boolean overlaps(OffsetRange other) {
            return Math.max(start, other.start) < Math.min(end, other.end);
        }
    }

    private final Map<SliceKey, OffsetRange> ranges = new LinkedHashMap<>();

    /** The hashes of files' first lines. Two jobs that find a file at different lengths give it different identities. */
    private final Map<SliceKey, Long> hashesBySlice = new HashMap<>();

    /** {@code firstLinesHashes} are by slice index. */
    public SavedRanges(List<Slice> slices, Checkpoint checkpoint, Map<Integer, Long> firstLinesHashes) {
        this(slices, checkpoint);
        firstLinesHashes.forEach((index, hash) -> {
            if (index < slices.size() && hash != FileIdentities.SHORT_FILE_HASH) {
                hashesBySlice.put(SliceKey.of(slices.get(index)), hash);
            }
        });
    }

    public SavedRanges(List<Slice> slices, Checkpoint checkpoint) {
        this(slices, checkpoint.getEndOffsetsList());
    }

    private SavedRanges(List<Slice> slices, List<Long> endOffsets) {
        Streams.forEachPair(
                slices.stream(),
                endOffsets.stream(),
                (slice, endOffset) ->
                        ranges.put(SliceKey.of(slice), new OffsetRange(slice.getStartOffset(), endOffset)));
    }

    /** Returns the offsets that {@code job} will have saved if it is never deleted. */
    static SavedRanges ofRunningJob(JobState job) {
        Checkpoint end = Checkpoint.newBuilder()
                .addAllEndOffsets(Collections.nCopies(job.getSlicesCount(), Long.MAX_VALUE))
                .build();
        return new SavedRanges(job.getSlicesList(), end, job.getFirstLinesHashesMap());
    }

    /** Adds an empty range for each of {@code slices} that has none, unless a file of another directory can have its identity. */
    public SavedRanges withUnreadSlices(List<Slice> slices) {
        List<Slice> distinct = slices.stream()
                .filter(slice -> !RepeatedInput.hasShortPrefix(slice))
                .toList();
        SavedRanges result = new SavedRanges(distinct, Lists.transform(distinct, Slice::getStartOffset));
        result.ranges.putAll(ranges);
        result.hashesBySlice.putAll(hashesBySlice);
        return result;
    }

    /** Returns whether both have an offset of the same slice, or of files with the same first lines. */
    public boolean overlaps(SavedRanges other) {
        Map<Long, OffsetRange> otherRangesByHash = other.getRangesByHash();
        return ranges.entrySet().stream().anyMatch(entry -> {
            OffsetRange range =
                    other.ranges.getOrDefault(entry.getKey(), otherRangesByHash.get(hashesBySlice.get(entry.getKey())));
            return range != null && range.overlaps(entry.getValue());
        });
    }

    private Map<Long, OffsetRange> getRangesByHash() {
        Map<Long, OffsetRange> rangesByHash = new HashMap<>();
        ranges.forEach((key, range) ->
                Optional.ofNullable(hashesBySlice.get(key)).ifPresent(hash -> rangesByHash.put(hash, range)));
        return rangesByHash;
    }

    /**
     * Returns why {@code job}, which is submitted again or restored, cannot continue after these ranges: the other job has taken over its
     * input since. Two jobs whose ranges already overlap are meant to share it, or did so under an earlier release.
     *
     * @param stateVersion a record must have the effect that it has in this version
     */
    public Optional<String> findSuccessorError(JobSpec job, String otherName, SavedRanges other, int stateVersion) {
        Optional<String> error = Optional.empty();
        Map<Long, OffsetRange> otherRangesByHash = other.getRangesByHash();
        for (Map.Entry<SliceKey, OffsetRange> entry : ranges.entrySet()) {
            OffsetRange own = entry.getValue();
            OffsetRange later = other.ranges.get(entry.getKey());
            if (later != null && own.overlaps(later)) {
                if (stateVersion >= 5
                        && FileIdentities.differAfterPrefix(
                                entry.getKey().identity(),
                                hashesBySlice.getOrDefault(entry.getKey(), 0L),
                                other.hashesBySlice.getOrDefault(entry.getKey(), 0L))) {
                    continue;
                }
                return Optional.empty();
            }
            if (later == null && (own.end == 0 || stateVersion >= 6)) {
                // With an overlap, the other job is meant to repeat the file, or it would have stopped.
                OffsetRange sameFile = otherRangesByHash.get(hashesBySlice.get(entry.getKey()));
                later = sameFile == null || own.overlaps(sameFile) ? null : sameFile;
            }
            if (later != null && later.end > Math.max(own.end, later.start) && error.isEmpty()) {
                error = Optional.of(
                        "This job would continue %2$s at offset %3$d, but job %1$s has taken over at offset %4$d, so records would be saved twice. Delete this job with --retire, and use the name %1$s. To save them again, set repeats_input_of: [%1$s], and resume this job"
                                .formatted(otherName, entry.getKey().name(), own.end, later.start));
            }
        }
        return error.filter(unused -> !job.getRepeatsInputOfList().contains(otherName));
    }
}
