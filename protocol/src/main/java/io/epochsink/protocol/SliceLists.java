package io.epochsink.protocol;

import com.google.protobuf.CodedOutputStream;
import io.epochsink.protocol.v1.Slice;
import java.util.Optional;

/** The limits of a job's list of discovered slices. Continuing without some slices would omit their records silently. */
public final class SliceLists {
    private SliceLists() {}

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
