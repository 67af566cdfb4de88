package io.epochsink.harness.reader;

import com.google.common.collect.ImmutableList;
import io.epochsink.sources.events.Event;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.util.DateTimeUtil;

/** Reads and writes events with Iceberg's own Parquet classes, as another client of the table would. */
public final class EventFiles {
    private EventFiles() {}

    /** {@code events} must not be empty, and must belong to one partition. */
    public static DataFile writeFile(Table table, List<Event> events) throws IOException {
        return writeRows(
                table, events.stream().map(event -> createRow(table, event)).toList());
    }

    /** Returns every row of {@code file} in order, deleted ones too. */
    public static List<Record> readRows(Table table, DataFile file) throws IOException {
        try (CloseableIterable<Record> rows = Parquet.read(table.io().newInputFile(file))
                .project(table.schema())
                .createReaderFunc(fileSchema -> GenericParquetReaders.buildReader(table.schema(), fileSchema))
                .build()) {
            return ImmutableList.copyOf(rows);
        }
    }

    public static DataFile writeRows(Table table, List<Record> rows) throws IOException {
        var partition = new PartitionKey(table.spec(), table.schema());
        partition.partition(new InternalRecordWrapper(table.schema().asStruct()).wrap(rows.get(0)));
        String location = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
        DataWriter<Record> writer = Parquet.writeData(table.io().newOutputFile(location))
                .forTable(table)
                .withPartition(partition)
                .createWriterFunc(GenericParquetWriter::create)
                .build();
        try (writer) {
            writer.write(rows);
        }
        return writer.toDataFile();
    }

    private static Record createRow(Table table, Event event) {
        Record row = GenericRecord.create(table.schema());
        row.setField("event_id", event.eventId());
        row.setField("job", event.job());
        row.setField("slice", event.slice());
        row.setField("source_offset", event.sourceOffset());
        row.setField("event_time", DateTimeUtil.timestamptzFromMicros(event.eventTimeMicros()));
        row.setField("event_type", event.eventType());
        row.setField("entity_id", event.entityId());
        row.setField("amount_cents", event.amountCents());
        row.setField("distance_km", event.distanceKm());
        row.setField("payload", event.payload());
        return row;
    }
}
