package io.epochsink.writer.staging;

/** The format of a record's payload. Writer logs store the ordinal, so constants are only ever appended. */
public enum RecordEncoding {
    /** One JSON object in UTF-8. */
    JSON,
    /** A typed row that the application appended. */
    ROW,
    /** A record that was refused before it was logged: a UTF-8 reason, a zero byte, and a prefix of its bytes. */
    REJECTED,
    /** A record that the client's {@link io.epochsink.writer.record.RecordDecoderFactory} decodes. */
    SOURCE_DEFINED
}
