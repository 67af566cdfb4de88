package io.epochsink.writer.staging;

import io.epochsink.protocol.v1.Align;
import java.util.List;

/**
 * One staging group's part of one epoch.
 *
 * @param align the round, job and table layout; one instance is shared by the process's writers of the job
 * @param memberIndex of the group's first member, which is part of each file's name
 * @param inputs hold disjoint slices; if not all records fit, those of earlier inputs have priority
 * @param extraRequestCount as in {@code FileBudget}
 * @param onProgress runs on any thread whenever a file has been encoded or stored
 */
public record StagingRequest(
        Align align,
        int memberIndex,
        long epoch,
        List<StagingInput> inputs,
        StagingLimits limits,
        double extraRequestCount,
        Runnable onProgress) {

    public StagingRequest(Align align, int memberIndex, long epoch, List<StagingInput> inputs, StagingLimits limits) {
        this(align, memberIndex, epoch, inputs, limits, 0, () -> {});
    }

    public StagingRequest withInputs(List<StagingInput> newInputs) {
        return new StagingRequest(align, memberIndex, epoch, newInputs, limits, extraRequestCount, onProgress);
    }

    long getPayloadBytes() {
        return inputs.stream().mapToLong(StagingInput::payloadBytes).sum();
    }

    /** Opens a cursor over the records of all inputs, in their order. It holds one input open at a time. */
    public RecordCursor openCursor() {
        return new ConcatenatedCursor(inputs);
    }
}
