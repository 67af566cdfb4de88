package io.epochsink.writer.staging;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToLongFunction;

/** What has been decoded of each slice in one epoch. It is thread-safe, provided that one thread at a time has a slice. */
final class EpochProgress {
    static final class SliceProgress {
        long recordCount;
        long deadLetterCount;
        /** A record did not fit, so it and all later ones stay in the log. */
        boolean isTruncated;
    }

    final Map<Integer, SliceEventTime> eventTimes = new ConcurrentHashMap<>();
    final Queue<ImmutableLongArray> rowTimes = new ConcurrentLinkedQueue<>();
    private final Map<Integer, SliceProgress> progressBySlice = new ConcurrentHashMap<>();

    private final BitSet matchedMappings = new BitSet();
    private final BitSet foundMappings = new BitSet();

    synchronized void addMappings(BitSet matchedIndexes, BitSet foundIndexes) {
        matchedMappings.or(matchedIndexes);
        foundMappings.or(foundIndexes);
    }

    synchronized ByteString encodeMatchedMappings() {
        return ByteString.copyFrom(matchedMappings.toByteArray());
    }

    synchronized ByteString encodeFoundMappings() {
        return ByteString.copyFrom(foundMappings.toByteArray());
    }

    SliceProgress getSliceProgress(int slice) {
        return progressBySlice.computeIfAbsent(slice, unused -> new SliceProgress());
    }

    boolean isTruncated() {
        return progressBySlice.values().stream().anyMatch(progress -> progress.isTruncated);
    }

    /** Returns the counts that are not 0, by slice. */
    Map<Integer, Long> collectCounts(ToLongFunction<SliceProgress> counter) {
        Map<Integer, Long> counts = new HashMap<>();
        progressBySlice.forEach((slice, progress) -> {
            long count = counter.applyAsLong(progress);
            if (count > 0) {
                counts.put(slice, count);
            }
        });
        return counts;
    }
}
