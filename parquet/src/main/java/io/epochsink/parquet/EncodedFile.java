package io.epochsink.parquet;

import io.epochsink.protocol.v1.StagedFile;

/**
 * A complete Parquet file.
 *
 * @param description its size, row count, column statistics and split offsets; it has no name and no partition
 */
@SuppressWarnings("ArrayRecordComponent") // Files are large, and are handed over without a copy.
public record EncodedFile(byte[] content, StagedFile description) {}
