package io.epochsink.sources.generator;

import static io.epochsink.writer.FakeWriter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.protocol.v1.SourceSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.sources.events.EventModel;
import io.epochsink.sources.spi.PollLoop;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.FakeSliceWriter;
import io.epochsink.writer.FakeSliceWriter.Appended;
import io.epochsink.writer.FakeWriter;
import io.epochsink.writer.staging.RecordEncoding;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GeneratorSourceTest {
    private static final JobSpec SPEC = JobSpec.newBuilder()
            .setName("parcels")
            .setSource(SourceSpec.newBuilder().setType("generator").setOptionsJson("""
                    {"slices": 1, "events_per_second": 100, "start_time": "1970-01-01T00:00:00Z",
                     "bad_record_fraction": 0.2}"""))
            .build();

    /** After its first poll, this loop stays idle for the whole test. */
    private final PollLoop loop = new PollLoop("test", 1, Duration.ofDays(1));

    private final AtomicReference<Instant> now = new AtomicReference<>(Instant.ofEpochSecond(1));
    private final FakeWriter writer = new FakeWriter();
    private final FakeSliceWriter slice = new FakeSliceWriter(0, Slice.getDefaultInstance(), 40);
    private final Assignment assignment = FakeWriter.createAssignment(SPEC, createLayout(), List.of(), List.of(slice));
    private final GeneratorSource source = new GeneratorSource(assignment, loop, now::get);

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void appendsTheDueEventsBeforeAnEpochCloses() {
        startSource();
        now.set(Instant.ofEpochSecond(2));
        source.beforeEpochClose(writer);
        assertOffsets(40, 200);
        EventModel model = EventModel.fromSpec(SPEC);
        assertThat(slice.getRecords())
                .allMatch(record -> (record.encoding() == RecordEncoding.JSON) == model.isBadRecord(0, record.offset()))
                .anyMatch(record -> record.text().contains("parcels:0:199"));
    }

    @Test
    void continuesWhereAFullLogStoppedIt() {
        startSource();
        slice.setCapacity(70);
        now.set(Instant.ofEpochSecond(2));
        source.beforeEpochClose(writer);
        assertOffsets(40, 110);
        slice.setCapacity(1_000);
        source.onAssigned(writer, assignment);
        source.beforeEpochClose(writer);
        assertOffsets(40, 200);
    }

    private void startSource() {
        source.onAssigned(writer, assignment);
        waitUntil(() -> slice.getCaughtUpCount() > 0);
        assertOffsets(40, 100);
    }

    private void assertOffsets(long startOffset, long endOffset) {
        assertThat(writer.getFailures()).isEmpty();
        assertThat(slice.getRecords().stream().map(Appended::offset))
                .isEqualTo(LongStream.range(startOffset, endOffset).boxed().toList());
    }

    private static TableLayout createLayout() {
        List<Types.NestedField> fields = new ArrayList<>();
        EventModel.COLUMNS.forEach(column -> fields.add(
                Types.NestedField.optional(fields.size() + 1, column.getName(), Types.fromTypeName(column.getType()))));
        return TableLayout.newBuilder()
                .setSchemaJson(SchemaParser.toJson(new Schema(fields)))
                .setPartitionSpecJson(PartitionSpecParser.toJson(PartitionSpec.unpartitioned()))
                .build();
    }
}
