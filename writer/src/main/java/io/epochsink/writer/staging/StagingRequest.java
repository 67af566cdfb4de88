package io.epochsink.writer.staging;

import io.epochsink.protocol.v1.Align;
import java.util.function.Supplier;

/**
 * One member's part of one epoch.
 *
 * @param align the round, job and table layout; one instance is shared by the process's writers of the job
 * @param records opens a new cursor over the epoch's records; it may be called from any thread
 */
public record StagingRequest(Align align, int memberIndex, long epoch, Supplier<RecordCursor> records) {}
