/**
 * Decodes and validates records. Each format has a {@link io.epochsink.writer.record.RecordDecoder}, and all write to
 * columns through {@link io.epochsink.writer.record.RowBuilder}. docs/records.md defines which records are valid.
 */
package io.epochsink.writer.record;
