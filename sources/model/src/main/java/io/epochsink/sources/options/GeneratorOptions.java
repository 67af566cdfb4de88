package io.epochsink.sources.options;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsink.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The options of the {@code generator} source.
 *
 * @param rates the job's event rate over time, in increasing order of start; the first starts at zero
 * @param duration the time after {@code startTime} at which events end; empty if they never do
 * @param hotKeyFraction the fraction of all events that belong to the hot keys
 * @param idleSliceCount the number of slices without events
 * @param payloadBytes the median length of the {@code payload} column
 * @param payloadBytesP99 the 99th percentile of that length, which is lognormal
 * @param lateEventFraction the fraction of events whose time is up to {@code maxLateness} before their arrival
 */
public record GeneratorOptions(
        long seed,
        int sliceCount,
        Instant startTime,
        List<Rate> rates,
        Optional<Duration> duration,
        int hotKeyCount,
        double hotKeyFraction,
        int idleSliceCount,
        int payloadBytes,
        int payloadBytesP99,
        double lateEventFraction,
        Duration maxLateness,
        double badRecordFraction)
        implements SourceOptions {

    /** A rate that holds from {@code start}, measured from the job's start time, until the next rate starts. */
    public record Rate(Duration start, double eventsPerSecond) {}

    public static final int MAX_PAYLOAD_BYTES = 16 << 20;

    static final String START_TIME = "start_time";
    private static final String EVENTS_PER_SECOND = "events_per_second";
    private static final long MAX_EVENTS_PER_SECOND = 100_000_000;
    private static final Duration LATENESS_LIMIT = Duration.ofDays(3_650);
    private static final List<String> KEYS = List.of(
            "seed",
            "slices",
            START_TIME,
            EVENTS_PER_SECOND,
            "rate_changes",
            "duration",
            "hot_keys",
            "hot_key_fraction",
            "idle_slices",
            "payload_bytes",
            "payload_bytes_p99",
            "late_event_fraction",
            "max_lateness",
            "bad_record_fraction");

    static GeneratorOptions parseOptions(JsonNode options) {
        OptionReader reader = new OptionReader("source", options, KEYS);
        int sliceCount = reader.readInt("slices", 1, Limits.MAX_SLICES_PER_JOB).orElse(2_000);
        int payloadBytes = reader.readInt("payload_bytes", 0, MAX_PAYLOAD_BYTES).orElse(24);
        Duration maxLateness = reader.readDuration("max_lateness").orElse(Duration.ofHours(1));
        if (maxLateness.compareTo(LATENESS_LIMIT) > 0) {
            throw reader.createError("max_lateness", "expected at most " + LATENESS_LIMIT.toHours() + "h");
        }
        return new GeneratorOptions(
                reader.readLong("seed", Long.MIN_VALUE, Long.MAX_VALUE).orElse(0L),
                sliceCount,
                reader.requireValue(START_TIME, reader.readInstant(START_TIME)),
                readRates(reader),
                reader.readDuration("duration"),
                reader.readInt("hot_keys", 0, 1_000).orElse(10),
                reader.readDouble("hot_key_fraction", 1).orElse(0.2),
                reader.readInt("idle_slices", 0, sliceCount - 1).orElse(0),
                payloadBytes,
                reader.readInt("payload_bytes_p99", payloadBytes, payloadBytes == 0 ? 0 : MAX_PAYLOAD_BYTES)
                        .orElse(payloadBytes),
                reader.readDouble("late_event_fraction", 1).orElse(0.0),
                maxLateness,
                reader.readDouble("bad_record_fraction", 1).orElse(0.0));
    }

    private static List<Rate> readRates(OptionReader reader) {
        List<Rate> rates = new ArrayList<>();
        rates.add(new Rate(Duration.ZERO, readEventsPerSecond(reader)));
        for (OptionReader change : reader.readObjects("rate_changes", List.of("at", EVENTS_PER_SECOND))) {
            Duration start = change.requireValue("at", change.readDuration("at"));
            Duration previousStart = rates.get(rates.size() - 1).start();
            if (start.compareTo(previousStart) <= 0) {
                throw change.createError("at", "expected a time after " + previousStart.toMillis() + "ms");
            }
            rates.add(new Rate(start, readEventsPerSecond(change)));
        }
        return List.copyOf(rates);
    }

    private static double readEventsPerSecond(OptionReader reader) {
        return reader.requireValue(EVENTS_PER_SECOND, reader.readDouble(EVENTS_PER_SECOND, MAX_EVENTS_PER_SECOND));
    }

    @Override
    public int getFixedSliceCount() {
        return sliceCount;
    }
}
