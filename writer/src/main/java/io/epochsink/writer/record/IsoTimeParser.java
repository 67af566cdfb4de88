package io.epochsink.writer.record;

import io.epochsink.protocol.IsoTimeReader;
import java.nio.charset.StandardCharsets;

/** Converts ISO 8601 text to the value of a date, time or timestamp field. */
public final class IsoTimeParser {
    private final IsoTimeReader reader = new IsoTimeReader();
    private final boolean truncatesTimestamps;

    public IsoTimeParser(boolean truncatesTimestamps) {
        this.truncatesTimestamps = truncatesTimestamps;
    }

    /** Returns days since the epoch for a date, and otherwise microseconds since the epoch or since midnight. */
    public long parseValue(Field field, byte[] bytes, int start, int length) throws InvalidValueException {
        IsoTimeReader.Kind kind = switch (field.kind) {
            case DATE -> IsoTimeReader.Kind.DATE;
            case TIME -> IsoTimeReader.Kind.TIME;
            case TIMESTAMP -> IsoTimeReader.Kind.TIMESTAMP;
            default -> IsoTimeReader.Kind.TIMESTAMPTZ;
        };
        try {
            long value = reader.readValue(kind, bytes, start, length);
            return kind == IsoTimeReader.Kind.DATE
                    ? value
                    : ExactValues.convertToMicros(field, value, reader.getNanos(), truncatesTimestamps);
        } catch (IsoTimeReader.SyntaxException e) {
            String quoted = InvalidValueException.quoteText(new String(bytes, start, length, StandardCharsets.UTF_8));
            throw new InvalidValueException(field, quoted + " " + e.getMessage());
        }
    }
}
