package io.epochsink.sources.events;

import io.epochsink.protocol.v1.Column;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.sources.options.GeneratorOptions;
import io.epochsink.sources.options.SourceSpecs;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The open-loop event stream of one generator job. Immutable and thread-safe. A slice's offsets are 0, 1, 2 and so
 * on, and the cost of a method does not depend on the offset. Times are microseconds since the Unix epoch.
 */
public final class EventModel {
    /** The scheduled time of an offset past the end of its slice. */
    public static final long NEVER = Long.MAX_VALUE;

    public static final List<Column> COLUMNS = List.of(
            createColumn("event_id", "string"),
            createColumn("job", "string"),
            createColumn("slice", "int"),
            createColumn("source_offset", "long"),
            createColumn("event_time", "timestamptz"),
            createColumn("event_type", "string"),
            createColumn("entity_id", "string"),
            createColumn("amount_cents", "long"),
            createColumn("distance_km", "double"),
            createColumn("payload", "string"));

    private static final double STANDARD_NORMAL_P99 = 2.3263;
    private static final List<String> PARCEL_EVENT_TYPES = List.of("collected", "sorted", "loaded", "delivered");
    private static final List<String> VEHICLE_EVENT_TYPES = List.of("departed", "position", "refuelled", "arrived");
    private static final byte[] PAYLOAD_ALPHABET =
            "abcdefghijklmnopqrstuvwxyz234567".getBytes(StandardCharsets.US_ASCII);

    /** The independent random values of one event. */
    private enum Draw {
        JITTER,
        BAD_RECORD,
        KEY,
        EVENT_TYPE,
        AMOUNT,
        DISTANCE,
        PAYLOAD,
        PAYLOAD_LENGTH,
        IS_LATE,
        LATENESS
    }

    private final String jobName;
    private final GeneratorOptions options;
    private final long seed;
    private final RateSchedule schedule;
    private final KeyDistribution keys;

    public EventModel(String jobName, GeneratorOptions options) {
        this.jobName = jobName;
        this.options = options;
        this.seed = Hashes.computeHash(options.seed(), jobName.hashCode());
        this.schedule = new RateSchedule(options);
        this.keys = new KeyDistribution(options, Hashes.computeHash(seed, -1));
    }

    /** Throws {@link IllegalArgumentException} unless the source of {@code spec} is a valid generator. */
    public static EventModel fromSpec(JobSpec spec) {
        if (SourceSpecs.parseOptions(spec.getSource()) instanceof GeneratorOptions options) {
            return new EventModel(spec.getName(), options);
        }
        throw new IllegalArgumentException("cannot generate the events of job " + spec.getName()
                + ": its source type is " + spec.getSource().getType());
    }

    public GeneratorOptions getOptions() {
        return options;
    }

    /** Returns the event's scheduled arrival, or {@link #NEVER}. Never decreases as {@code offset} increases. */
    public long getScheduledMicros(int slice, long offset) {
        double share = keys.getShare(slice);
        if (share == 0) {
            return NEVER;
        }
        double jitter = Hashes.drawFraction(computeEventSeed(slice, offset), getCounter(Draw.JITTER));
        return schedule.getTimeAt(((double) offset + jitter) / share);
    }

    /** Returns the number of the slice's events that are scheduled at or before {@code unixMicros}. */
    public long countDueEvents(int slice, long unixMicros) {
        long limitMicros = Math.min(unixMicros, NEVER - 1);
        // The estimate is corrected against getScheduledMicros, so that rounding cannot make the two disagree.
        long count = (long) (schedule.getCountAt(limitMicros) * keys.getShare(slice));
        while (count > 0 && getScheduledMicros(slice, count - 1) > limitMicros) {
            count--;
        }
        while (getScheduledMicros(slice, count) <= limitMicros) {
            count++;
        }
        return count;
    }

    /** Returns whether the event's JSON is invalid for the table, so that it belongs in the dead-letter table. */
    public boolean isBadRecord(int slice, long offset) {
        return options.badRecordFraction() > 0
                && Hashes.drawFraction(computeEventSeed(slice, offset), getCounter(Draw.BAD_RECORD))
                        < options.badRecordFraction();
    }

    /** Throws {@link IllegalArgumentException} if {@code offset} is past the end of the slice. */
    public Event createEvent(int slice, long offset) {
        long scheduledMicros = getScheduledMicros(slice, offset);
        if (scheduledMicros == NEVER) {
            throw new IllegalArgumentException(
                    "cannot create the event at offset " + offset + ": slice " + slice + " ends before it");
        }
        long eventSeed = computeEventSeed(slice, offset);
        long key = keys.selectKey(slice, eventSeed, getCounter(Draw.KEY));
        boolean isVehicle = Hashes.drawInt(seed, ~key, 4) == 0;
        List<String> eventTypes = isVehicle ? VEHICLE_EVENT_TYPES : PARCEL_EVENT_TYPES;
        return new Event(
                jobName + ':' + slice + ':' + offset,
                jobName,
                slice,
                offset,
                scheduledMicros - drawLatenessMicros(eventSeed),
                eventTypes.get(drawInt(eventSeed, Draw.EVENT_TYPE, eventTypes.size())),
                (isVehicle ? "vehicle-" : "parcel-") + key,
                drawInt(eventSeed, Draw.AMOUNT, 100_000),
                drawInt(eventSeed, Draw.DISTANCE, 2_000_000) / 1e3,
                createPayload(eventSeed));
    }

    /** Returns the event as one JSON object in UTF-8, without a line terminator. */
    public byte[] encodeJson(int slice, long offset) {
        return EventJson.encodeEvent(createEvent(slice, offset), isBadRecord(slice, offset));
    }

    private long drawLatenessMicros(long eventSeed) {
        if (Hashes.drawFraction(eventSeed, getCounter(Draw.IS_LATE)) >= options.lateEventFraction()) {
            return 0;
        }
        return (long) (Hashes.drawFraction(eventSeed, getCounter(Draw.LATENESS))
                * 1e3
                * (double) options.maxLateness().toMillis());
    }

    private int drawPayloadLength(long eventSeed) {
        if (options.payloadBytesP99() == options.payloadBytes()) {
            return options.payloadBytes();
        }
        // The Box-Muller transform. StrictMath gives a checker on another machine the same lengths.
        long lengthSeed = Hashes.computeHash(eventSeed, getCounter(Draw.PAYLOAD_LENGTH));
        double gaussian = StrictMath.sqrt(-2 * StrictMath.log(1 - Hashes.drawFraction(lengthSeed, 0)))
                * StrictMath.cos(2 * Math.PI * Hashes.drawFraction(lengthSeed, 1));
        double factor = StrictMath.pow(
                (double) options.payloadBytesP99() / options.payloadBytes(), gaussian / STANDARD_NORMAL_P99);
        return (int) Math.min(GeneratorOptions.MAX_PAYLOAD_BYTES, Math.round(options.payloadBytes() * factor));
    }

    private String createPayload(long eventSeed) {
        long payloadSeed = Hashes.computeHash(eventSeed, getCounter(Draw.PAYLOAD));
        byte[] payload = new byte[drawPayloadLength(eventSeed)];
        for (int start = 0; start < payload.length; start += 12) {
            long bits = Hashes.computeHash(payloadSeed, start);
            for (int index = start; index < Math.min(start + 12, payload.length); index++, bits >>>= 5) {
                payload[index] = PAYLOAD_ALPHABET[(int) (bits & 31)];
            }
        }
        return new String(payload, StandardCharsets.ISO_8859_1);
    }

    private long computeEventSeed(int slice, long offset) {
        return Hashes.computeHash(Hashes.computeHash(seed, slice), offset);
    }

    private static int drawInt(long eventSeed, Draw draw, int bound) {
        return Hashes.drawInt(eventSeed, getCounter(draw), bound);
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal only has to be distinct for each constant.
    private static int getCounter(Draw draw) {
        return draw.ordinal();
    }

    private static Column createColumn(String name, String type) {
        return Column.newBuilder().setName(name).setType(type).build();
    }
}
