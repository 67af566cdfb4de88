package io.epochsink.sources.events;

/**
 * The column values of one generated event, in the order of {@link EventModel#COLUMNS}.
 *
 * @param eventId {@code JOB:SLICE:OFFSET}
 * @param eventTimeMicros the scheduled arrival, or an earlier time if the event is late, in microseconds since the Unix epoch
 */
public record Event(
        String eventId,
        String job,
        int slice,
        long sourceOffset,
        long eventTimeMicros,
        String eventType,
        String entityId,
        long amountCents,
        double distanceKm,
        String payload) {}
