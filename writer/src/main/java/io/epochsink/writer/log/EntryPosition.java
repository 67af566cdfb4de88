package io.epochsink.writer.log;

/**
 * Where a record or a hole is in its slice.
 *
 * @param endOffset the offset at which the source continues
 * @param endFingerprint the source's fingerprint at {@code endOffset}; 0 if it is unknown
 */
record EntryPosition(long offset, long endOffset, long endFingerprint) {}
