package io.epochsink.sources.options;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Gives options the duration syntax of job files. */
public final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
        try {
            return Durations.parseDuration(text);
        } catch (IllegalArgumentException error) {
            throw new TypeConversionException(error.getMessage());
        }
    }
}
