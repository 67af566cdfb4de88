package io.epochsink.sources.schema;

import com.google.protobuf.Descriptors.Descriptor;

/** The Protobuf messages that a primitive column can hold. The built-in files define their fields. */
public enum WellKnownMessage {
    /** Its only field is the value. */
    WRAPPER,
    TIMESTAMP,
    DATE,
    TIME_OF_DAY,
    /** Confluent's, with an unscaled value, a precision and a scale. */
    BINARY_DECIMAL,
    NONE;

    public static WellKnownMessage classifyMessage(Descriptor message) {
        return switch (message.getFile().getName()) {
            case "google/protobuf/wrappers.proto", "google/type/decimal.proto" -> WRAPPER;
            case "google/protobuf/timestamp.proto" -> TIMESTAMP;
            case "google/type/date.proto" -> DATE;
            case "google/type/timeofday.proto" -> TIME_OF_DAY;
            case ProtoFiles.DECIMAL_FILE_NAME -> BINARY_DECIMAL;
            default -> NONE;
        };
    }
}
