package io.epochsink.writer.staging;

import java.util.function.Supplier;

/**
 * The records that one log offers for an epoch.
 *
 * @param cursors opens a new cursor over the records; it may be called from any thread
 */
public record StagingInput(long recordCount, long payloadBytes, Supplier<RecordCursor> cursors) {}
