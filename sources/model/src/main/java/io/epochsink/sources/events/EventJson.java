package io.epochsink.sources.events;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/**
 * Formats generated events as JSON. Their strings need no escaping and their numbers are not negative, so this avoids
 * the cost of a general encoder, which would be counted as the writer's CPU time.
 */
final class EventJson {
    private static final long MICROS_PER_DAY = 86_400_000_000L;

    private EventJson() {}

    /** A bad record has a string in the column {@code amount_cents}. */
    static byte[] encodeEvent(Event event, boolean isBadRecord) {
        StringBuilder json = new StringBuilder(288 + event.payload().length());
        json.append("{\"event_id\":\"").append(event.eventId());
        json.append("\",\"job\":\"").append(event.job());
        json.append("\",\"slice\":").append(event.slice());
        json.append(",\"source_offset\":").append(event.sourceOffset());
        appendTimestamp(json.append(",\"event_time\":\""), event.eventTimeMicros());
        json.append("\",\"event_type\":\"").append(event.eventType());
        json.append("\",\"entity_id\":\"").append(event.entityId());
        json.append("\",\"amount_cents\":");
        if (isBadRecord) {
            json.append("\"unknown\"");
        } else {
            json.append(event.amountCents());
        }
        appendKilometers(json.append(",\"distance_km\":"), event.distanceKm());
        json.append(",\"payload\":\"").append(event.payload()).append("\"}");
        return json.toString().getBytes(StandardCharsets.ISO_8859_1);
    }

    private static void appendTimestamp(StringBuilder json, long unixMicros) {
        LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(unixMicros, MICROS_PER_DAY));
        long microOfDay = Math.floorMod(unixMicros, MICROS_PER_DAY);
        int secondOfDay = (int) (microOfDay / 1_000_000);
        appendPadded(json, date.getYear(), 1_000);
        appendPadded(json.append('-'), date.getMonthValue(), 10);
        appendPadded(json.append('-'), date.getDayOfMonth(), 10);
        appendPadded(json.append('T'), secondOfDay / 3_600, 10);
        appendPadded(json.append(':'), secondOfDay / 60 % 60, 10);
        appendPadded(json.append(':'), secondOfDay % 60, 10);
        appendPadded(json.append('.'), (int) (microOfDay % 1_000_000), 100_000);
        json.append('Z');
    }

    private static void appendKilometers(StringBuilder json, double kilometers) {
        int meters = (int) Math.round(kilometers * 1e3);
        appendPadded(json.append(meters / 1_000).append('.'), meters % 1_000, 100);
    }

    /** Pads {@code value} with zeros to the digit count of {@code powerOfTen}. */
    private static void appendPadded(StringBuilder json, int value, int powerOfTen) {
        for (int limit = powerOfTen; limit > 1 && value < limit; limit /= 10) {
            json.append('0');
        }
        json.append(value);
    }
}
