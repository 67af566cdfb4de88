package io.epochsink.sources.events;

import io.epochsink.sources.options.GeneratorOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** A job's cumulative event count as a piecewise linear function of time, and the inverse of that function. */
final class RateSchedule {
    /** An interval with a positive rate. Times are microseconds since the Unix epoch. */
    private record Segment(long startMicros, long lengthMicros, double eventsPerMicro, double startCount) {
        double getEndCount() {
            return startCount + eventsPerMicro * (double) lengthMicros;
        }
    }

    private static final Duration MAX_DURATION = Duration.ofDays(36_500);

    private final Segment[] segments;

    RateSchedule(GeneratorOptions options) {
        long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, options.startTime());
        long endMicros = convertToMicros(options.duration().orElse(MAX_DURATION));
        List<GeneratorOptions.Rate> rates = options.rates();
        List<Segment> positiveSegments = new ArrayList<>();
        double count = 0;
        for (int index = 0; index < rates.size(); index++) {
            long startMicros = convertToMicros(rates.get(index).start());
            long nextMicros = index + 1 < rates.size()
                    ? convertToMicros(rates.get(index + 1).start())
                    : endMicros;
            long lengthMicros = Math.min(nextMicros, endMicros) - startMicros;
            double eventsPerMicro = rates.get(index).eventsPerSecond() / 1e6;
            if (lengthMicros > 0 && eventsPerMicro > 0) {
                Segment segment = new Segment(originMicros + startMicros, lengthMicros, eventsPerMicro, count);
                positiveSegments.add(segment);
                count = segment.getEndCount();
            }
        }
        segments = positiveSegments.toArray(Segment[]::new);
    }

    double getCountAt(long unixMicros) {
        double count = 0;
        for (Segment segment : segments) {
            if (unixMicros > segment.startMicros) {
                long elapsedMicros = Math.min(unixMicros - segment.startMicros, segment.lengthMicros);
                count = segment.startCount + segment.eventsPerMicro * (double) elapsedMicros;
            }
        }
        return count;
    }

    /** Returns when the cumulative count reaches {@code count}. Never decreases as {@code count} increases. */
    long getTimeAt(double count) {
        for (Segment segment : segments) {
            if (count < segment.getEndCount()) {
                long elapsedMicros = (long) ((count - segment.startCount) / segment.eventsPerMicro);
                return segment.startMicros + Math.min(elapsedMicros, segment.lengthMicros - 1);
            }
        }
        return EventModel.NEVER;
    }

    private static long convertToMicros(Duration duration) {
        return Math.min(duration.toMillis(), MAX_DURATION.toMillis()) * 1_000;
    }
}
