package io.epochsink.writer.record;

/**
 * The meaning that a schema declares for an integer. It takes precedence over the job's {@code timestamp_unit}.
 *
 * @param unitsPerSecond unused for a date, which counts days
 */
public record TimeCount(Kind kind, int unitsPerSecond) {

    public static final TimeCount INSTANT_MILLIS = new TimeCount(Kind.INSTANT, 1_000);

    public enum Kind {
        DATE,
        TIME_OF_DAY,
        INSTANT,
        LOCAL_TIMESTAMP
    }
}
