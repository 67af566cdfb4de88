package io.epochsink.sources.options;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The duration syntax of job files: a number and a unit, such as {@code 250ms}, {@code 1.5s} or {@code 10m}. */
public final class Durations {
    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?) ?(ms|s|m|h|d)");
    private static final Map<String, Long> MILLIS_BY_UNIT =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    private Durations() {}

    /** Throws {@link IllegalArgumentException} unless {@code text} denotes a whole number of milliseconds. */
    public static Duration parseDuration(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "expected a duration such as 250ms, 1.5s, 10m, 2h or 1d, found \"" + text + "\"");
        }
        BigDecimal unitMillis = BigDecimal.valueOf(MILLIS_BY_UNIT.getOrDefault(matcher.group(2), 1L));
        try {
            return Duration.ofMillis(
                    new BigDecimal(matcher.group(1)).multiply(unitMillis).longValueExact());
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(
                    "expected a whole number of milliseconds below 2^63, found \"" + text + "\"", e);
        }
    }
}
