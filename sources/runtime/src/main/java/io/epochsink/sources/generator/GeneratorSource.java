package io.epochsink.sources.generator;

import io.epochsink.protocol.v1.Column;
import io.epochsink.sources.events.Event;
import io.epochsink.sources.events.EventModel;
import io.epochsink.sources.spi.PollLoop;
import io.epochsink.sources.spi.PolledSlices;
import io.epochsink.sources.spi.PolledSlices.ReadResult;
import io.epochsink.sources.spi.Source;
import io.epochsink.writer.AppendResult;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.Payload;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import io.epochsink.writer.staging.RowEncoder;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;

/** The generator source of one job. It appends typed rows, as an application that embeds the writer library would. */
public final class GeneratorSource implements Source {
    /**
     * Due events are also appended when an epoch closes, so the interval does not affect freshness. It only limits how
     * much of that work delays the close.
     */
    public static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** For a reader that starts with a backlog. It doubles, so that every slice has records in the first epoch. */
    private static final int INITIAL_BATCH_EVENTS = 16;

    private static final int MAX_BATCH_EVENTS = 2_000;

    /** A slice without due events is polled this often, for its end offset and to notice its revocation. */
    private static final long IDLE_POLL_MILLIS = 1_000;

    private final EventModel model;
    private final RowEncoder encoder;
    private final InstantSource clock;
    private final PolledSlices slices;

    /** Throws {@link IllegalArgumentException} if the table lacks one of {@link EventModel#COLUMNS}. */
    public GeneratorSource(Assignment firstAssignment, PollLoop loop, InstantSource clock) {
        this.model = EventModel.fromSpec(firstAssignment.spec());
        this.encoder = RowEncoder.create(firstAssignment.layout())
                .selectColumns(EventModel.COLUMNS.stream().map(Column::getName).toList());
        this.clock = clock;
        this.slices = new PolledSlices(loop);
    }

    @Override
    public void onAssigned(Writer writer, Assignment assignment) {
        slices.startReaders(writer, assignment.slices(), EventReader::new);
    }

    @Override
    public void beforeEpochClose(Writer writer) {
        slices.pollNow(writer);
    }

    @Override
    public void close() {
        slices.close();
    }

    private Payload createPayload(int slice, long offset) {
        if (model.isBadRecord(slice, offset)) {
            return Payload.ofJson(model.encodeJson(slice, offset));
        }
        Event event = model.createEvent(slice, offset);
        byte[] row = encoder.encodeValues(
                event.eventId(),
                event.job(),
                event.slice(),
                event.sourceOffset(),
                Instant.EPOCH.plus(event.eventTimeMicros(), ChronoUnit.MICROS),
                event.eventType(),
                event.entityId(),
                event.amountCents(),
                event.distanceKm(),
                event.payload());
        return Payload.ofRow(row, 0, row.length);
    }

    private final class EventReader implements PolledSlices.SliceReader {
        private final SliceWriter slice;
        private long offset;
        private long dueMicros;
        private int batchEventCount = INITIAL_BATCH_EVENTS;
        private volatile long nextPollMillis;

        EventReader(SliceWriter slice) {
            this.slice = slice;
            this.offset = slice.getNextOffset();
            this.dueMicros = model.getScheduledMicros(slice.getSlice(), offset);
        }

        @Override
        public boolean isPollDue() {
            long remainingMillis = nextPollMillis - clock.millis();
            // The clock can step back.
            return remainingMillis <= 0 || remainingMillis > IDLE_POLL_MILLIS;
        }

        @Override
        public ReadResult readBatch() {
            Instant now = clock.instant();
            long nowMicros = now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
            // The sample precedes the appends, so that no epoch has the events without it.
            slice.markEndOffset(
                    now, dueMicros > nowMicros ? offset : model.countDueEvents(slice.getSlice(), nowMicros));
            for (int count = 0; dueMicros <= nowMicros; count++) {
                if (count == batchEventCount) {
                    batchEventCount = Math.min(2 * batchEventCount, MAX_BATCH_EVENTS);
                    return ReadResult.MORE_AVAILABLE;
                }
                if (slice.tryAppend(offset, createPayload(slice.getSlice(), offset)) != AppendResult.APPENDED) {
                    return ReadResult.REFUSED;
                }
                dueMicros = model.getScheduledMicros(slice.getSlice(), ++offset);
            }
            batchEventCount = MAX_BATCH_EVENTS;
            nextPollMillis = Math.min(dueMicros / 1_000, nowMicros / 1_000 + IDLE_POLL_MILLIS);
            return ReadResult.CAUGHT_UP;
        }
    }
}
