package io.epochsink.harness.load;

import io.epochsink.harness.scenario.Scenario;
import io.epochsink.sources.events.EventModel;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The events that one job must write to its table, and the job's options that the checks depend on. */
public record JobLoad(
        String name,
        String table,
        EventModel model,
        Scenario.Source source,
        int maxEpochsPerRequest,
        Duration idleSliceTimeout) {
    /** The value of the job column in the rows that an outside client appends. */
    public static final String OUTSIDE_JOB = "outside";

    public int getSliceCount() {
        return model.getOptions().sliceCount();
    }

    /** Converts an offset of {@code source} to the offset in the event model. */
    public static long toEventOffset(Scenario.Source source, long sourceOffset) {
        return source == Scenario.Source.JSONL ? JsonlFiles.countLinesBefore(sourceOffset) : sourceOffset;
    }

    /** Returns the bytes that the source delivers for an event. */
    public byte[] encodeRecord(int slice, long offset) {
        byte[] json = model.encodeJson(slice, offset);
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
        return model.getOptions().badRecordFraction() == 0
                ? LongStream.empty()
                : LongStream.range(startOffset, endOffset).filter(offset -> model.isBadRecord(slice, offset));
    }
}
