package io.epochsink.protocol;

import com.google.protobuf.CodedOutputStream;
import io.epochsink.protocol.v1.Slice;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The limits of a job's list of discovered slices. Continuing without some slices would omit their records silently. */
public final class SliceLists {
    private SliceLists() {}

    /** Returns whether {@code slices} start with {@code earlierSlices}, apart from the removals that were recorded since. */
    public static boolean startsWith(List<Slice> slices, List<Slice> earlierSlices) {
        return earlierSlices.size() <= slices.size()
                && IntStream.range(0, earlierSlices.size()).allMatch(index -> {
                    Slice slice = slices.get(index);
                    Slice earlier = earlierSlices.get(index);
                    return slice.equals(
                            slice.hasRemoval()
                                    ? earlier.toBuilder()
                                            .setRemoval(slice.getRemoval())
                                            .build()
                                    : earlier);
                });
    }

    /** Returns why a job with {@code slices} must stop, if it must. */
    public static Optional<String> findExceededLimit(Iterable<Slice> slices) {
        int sliceCount = 0;
        long sizeBytes = 0;
        for (Slice slice : slices) {
            sliceCount++;
            sizeBytes += CodedOutputStream.computeMessageSize(1, slice);
        }
        if (sliceCount > Limits.MAX_SLICES_PER_JOB) {
            return Optional.of("The source has %d slices, more than the limit of %d"
                    .formatted(sliceCount, Limits.MAX_SLICES_PER_JOB));
        }
        if (sizeBytes > Limits.MAX_SLICE_LIST_BYTES) {
            return Optional.of(
                    "The names and identities of the source's %d slices take %d bytes, more than the limit of %d"
                            .formatted(sliceCount, sizeBytes, Limits.MAX_SLICE_LIST_BYTES));
        }
        return Optional.empty();
    }
}
