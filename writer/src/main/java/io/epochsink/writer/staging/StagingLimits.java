package io.epochsink.writer.staging;

/**
 * Limits the data files of one request. The first data file, and the dead-letter file, are always allowed.
 *
 * @param maxDescriptionBytes limits the sum of the serialized sizes of the files' {@code StagedFile} messages
 */
public record StagingLimits(int maxFileCount, long maxDescriptionBytes) {}
