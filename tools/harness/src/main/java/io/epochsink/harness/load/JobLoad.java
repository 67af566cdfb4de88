package io.epochsink.harness.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.util.Json;
import io.epochsink.sources.events.Event;
import io.epochsink.sources.events.EventModel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The events that one job must write to its table, and the job's options that the checks depend on.
 *
 * @param initialSliceCount the slices from this index on are in a topic that an update adds to the job
 */
public record JobLoad(
        String name,
        String table,
        EventModel model,
        EventVariations variations,
        int initialSliceCount,
        Scenario.Source source,
        int maxEpochsPerRequest,
        Duration idleSliceTimeout) {
    /** The value of the job column in the rows that an outside client appends. */
    public static final String OUTSIDE_JOB = "outside";

    /** The job that gets the bursts of load.noisy_bursts. */
    public static final String NOISY_JOB = "noisy";

    public int getSliceCount() {
        return model.getOptions().sliceCount();
    }

    /** Converts an offset of {@code source} to the offset in the event model. */
    public static long toEventOffset(Scenario.Source source, long sourceOffset) {
        return source == Scenario.Source.JSONL ? JsonlFiles.countLinesBefore(sourceOffset) : sourceOffset;
    }

    /** Returns the event as its row must be, apart from {@link EventVariations#createExtraFields}. */
    public Event createEvent(int slice, long offset) {
        Event event = model.createEvent(slice, offset);
        return new Event(
                event.eventId(),
                event.job(),
                slice,
                offset,
                event.eventTimeMicros() + variations.getTimeShiftMicros(slice, offset),
                event.eventType(),
                event.entityId(),
                event.amountCents(),
                event.distanceKm(),
                event.payload());
    }

    /** Returns the bytes that the source delivers for an event. */
    public byte[] encodeRecord(int slice, long offset) {
        byte[] json = encodeJson(slice, offset);
        return source == Scenario.Source.JSONL ? JsonlFiles.padLine(json) : json;
    }

    public long countEvents(int slice) {
        return model.countDueEvents(slice, EventModel.NEVER);
    }

    public long countEvents() {
        return IntStream.range(0, getSliceCount()).mapToLong(this::countEvents).sum();
    }

    public long countBadRecords() {
        return IntStream.range(0, getSliceCount())
                .mapToLong(
                        slice -> streamBadOffsets(slice, 0, countEvents(slice)).count())
                .sum();
    }

    public LongStream streamBadOffsets(int slice, long startOffset, long endOffset) {
        return model.getOptions().badRecordFraction() == 0 && !variations.canMakeDeadLetters()
                ? LongStream.empty()
                : LongStream.range(startOffset, endOffset)
                        .filter(offset -> model.isBadRecord(slice, offset) || variations.isDeadLetter(slice, offset));
    }

    private byte[] encodeJson(int slice, long offset) {
        byte[] json = model.encodeJson(slice, offset);
        Map<String, String> extraFields = variations.createExtraFields(slice, offset);
        if (extraFields.isEmpty() && variations.getTimeShiftMicros(slice, offset) == 0) {
            return json;
        }
        try {
            ObjectNode event = Json.MAPPER.readValue(json, ObjectNode.class);
            event.put(
                    "event_time",
                    Instant.EPOCH
                            .plus(createEvent(slice, offset).eventTimeMicros(), ChronoUnit.MICROS)
                            .toString());
            extraFields.forEach(event::put);
            return Json.MAPPER.writeValueAsBytes(event);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode offset " + offset + " of slice " + slice, e);
        }
    }
}
