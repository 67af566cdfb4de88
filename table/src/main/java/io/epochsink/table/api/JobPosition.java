package io.epochsink.table.api;

import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * All that is needed to continue a job from the table alone. {@code slices} holds the discovered slices.
 *
 * @param firstLinesHashes by slice index; see {@code JobState.first_lines_hashes}
 * @param sourceType empty if the ledger does not record it
 */
public record JobPosition(
        Checkpoint checkpoint,
        List<Slice> slices,
        List<String> repeatsInputOf,
        Map<Integer, Long> firstLinesHashes,
        String sourceType) {
    public JobPosition(
            Checkpoint checkpoint,
            List<Slice> slices,
            List<String> repeatsInputOf,
            Map<Integer, Long> firstLinesHashes) {
        this(checkpoint, slices, repeatsInputOf, firstLinesHashes, "");
    }

    public JobPosition(Checkpoint checkpoint, List<Slice> slices, List<String> repeatsInputOf) {
        this(checkpoint, slices, repeatsInputOf, Map.of());
    }

    public JobPosition(Checkpoint checkpoint, List<Slice> slices) {
        this(checkpoint, slices, List.of());
    }

    /** Returns this position with the start offsets of {@code earlierSlices}, which are those of an earlier epoch of the job. */
    public JobPosition withStartOffsetsOf(List<Slice> earlierSlices) {
        List<Slice> result = new ArrayList<>(slices);
        for (int index = 0; index < Math.min(slices.size(), earlierSlices.size()); index++) {
            Slice earlier = earlierSlices.get(index);
            result.set(
                    index,
                    slices.get(index).toBuilder()
                            .setStartOffset(earlier.getStartOffset())
                            .setStartFingerprint(earlier.getStartFingerprint())
                            .build());
        }
        return new JobPosition(checkpoint, result, repeatsInputOf, firstLinesHashes, sourceType);
    }

    /** Returns this position with each slice starting where it ends, for a job whose epochs were all rolled back. */
    public JobPosition withEmptyRanges() {
        List<Slice> emptySlices = new ArrayList<>(slices);
        for (int index = 0; index < Math.min(slices.size(), checkpoint.getEndOffsetsCount()); index++) {
            Slice slice = slices.get(index);
            if (slice.getStartOffset() < checkpoint.getEndOffsets(index)) {
                emptySlices.set(
                        index,
                        slice.toBuilder()
                                .setStartOffset(checkpoint.getEndOffsets(index))
                                .setStartFingerprint(
                                        index < checkpoint.getEndFingerprintsCount()
                                                ? checkpoint.getEndFingerprints(index)
                                                : 0)
                                .build());
            }
        }
        return new JobPosition(checkpoint, emptySlices, repeatsInputOf, firstLinesHashes, sourceType);
    }
}
