package io.epochsink.harness.reader;

import io.epochsink.harness.history.RowId;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.sources.events.Event;
import io.epochsink.sources.events.EventModel;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;

/** Compares every column of a row with the event that the row claims to be. Thread-safe. */
final class RowVerifier {
    private static final Set<String> MODEL_COLUMNS =
            EventModel.COLUMNS.stream().map(column -> column.getName()).collect(Collectors.toSet());

    private final Map<String, JobLoad> loadsByJob;
    private final List<String> extraColumns;

    RowVerifier(List<JobLoad> loads, Schema schema) {
        loadsByJob = loads.stream().collect(Collectors.toMap(JobLoad::name, Function.identity()));
        extraColumns = schema.columns().stream()
                .map(Types.NestedField::name)
                .filter(name -> !MODEL_COLUMNS.contains(name))
                .toList();
    }

    /** Throws {@link IllegalArgumentException} unless {@code row} equals a generated event. */
    RowId verifyEvent(Record row) {
        var id = readId(row, "slice");
        Event expected = getLoad(id).createEvent(id.slice(), id.offset());
        var actual = new Event(
                readField(row, "event_id", String.class),
                id.job(),
                id.slice(),
                id.offset(),
                DateTimeUtil.microsFromTimestamptz(readField(row, "event_time", OffsetDateTime.class)),
                readField(row, "event_type", String.class),
                readField(row, "entity_id", String.class),
                readField(row, "amount_cents", Long.class),
                readField(row, "distance_km", Double.class),
                readField(row, "payload", String.class));
        if (!actual.equals(expected)) {
            throw new IllegalArgumentException("found " + actual + ", expected " + expected);
        }
        Map<String, String> expectedFields = getLoad(id).variations().createExtraFields(id.slice(), id.offset());
        Map<String, Object> actualFields = readExtraFields(row);
        if (!actualFields.equals(expectedFields)) {
            throw new IllegalArgumentException(
                    id + " has the further values " + actualFields + ", expected " + expectedFields);
        }
        return id;
    }

    /** Throws {@link IllegalArgumentException} unless {@code row} has the bytes of a generated event and a reason. */
    RowId verifyDeadLetter(Record row) {
        RowId sourceId = readId(row, "slice_index");
        var id = new RowId(
                sourceId.job(),
                sourceId.slice(),
                JobLoad.toEventOffset(getLoad(sourceId).source(), sourceId.offset()));
        byte[] expected = getLoad(id).encodeRecord(id.slice(), id.offset());
        if (!readField(row, "raw_bytes", ByteBuffer.class).equals(ByteBuffer.wrap(expected))
                || readField(row, "reason", String.class).isEmpty()) {
            throw new IllegalArgumentException("the dead letter of " + id + " has wrong raw_bytes or no reason");
        }
        return id;
    }

    private Map<String, Object> readExtraFields(Record row) {
        Map<String, Object> fields = new HashMap<>();
        for (String column : extraColumns) {
            fields.computeIfAbsent(column, row::getField);
        }
        return fields;
    }

    private JobLoad getLoad(RowId id) {
        JobLoad load = loadsByJob.get(id.job());
        if (load == null || id.slice() < 0 || id.slice() >= load.getSliceCount() || id.offset() < 0) {
            throw new IllegalArgumentException("no job of this table generates " + id);
        }
        return load;
    }

    private static RowId readId(Record row, String sliceColumn) {
        return new RowId(
                readField(row, "job", String.class),
                readField(row, sliceColumn, Integer.class),
                readField(row, "source_offset", Long.class));
    }

    private static <T> T readField(Record row, String column, Class<T> type) {
        Object value = row.getField(column);
        if (!type.isInstance(value)) {
            throw new IllegalArgumentException("column " + column + " is " + value + " in " + row);
        }
        return type.cast(value);
    }
}
