package io.epochsink.harness.fault;

import io.epochsink.harness.history.CommitCall;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.reader.TableAccess;
import io.epochsink.sources.events.Event;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.util.DateTimeUtil;

/** Another client of the first table, which appends one row at a time. The checker expects each row that lands. */
final class OutsideCommitter {
    private static final int MAX_ATTEMPTS = 5;

    private final TableAccess tables;
    private final JobLoad load;
    private final AtomicLong nextOffset = new AtomicLong();

    OutsideCommitter(TableAccess tables, JobLoad load) {
        this.tables = tables;
        this.load = load;
    }

    /** Returns how the attempt ended. Each attempt has its own row, since an error does not prove that none landed. */
    String appendRow() {
        for (int attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
            try {
                commitRow(tables.loadTable(load.table()), nextOffset.getAndIncrement());
                return "acknowledged at attempt " + attempt;
            } catch (CommitFailedException e) {
                // Another commit won the compare-and-swap.
            } catch (IOException | RuntimeException e) {
                return "failed with " + e.getClass().getSimpleName();
            }
        }
        return "lost " + MAX_ATTEMPTS + " conflicts";
    }

    /** Commits on a pinned base. Iceberg's own retry and clean-up damage a table when a reply is lost. */
    private void commitRow(Table table, long offset) throws IOException {
        var transaction = (BaseTransaction) table.newTransaction();
        transaction
                .newFastAppend()
                .appendFile(writeFile(table, offset))
                .set(CommitCall.OUTSIDE_OFFSET_KEY, Long.toString(offset))
                .commit();
        ((HasTableOperations) table).operations().commit(transaction.startMetadata(), transaction.currentMetadata());
    }

    private DataFile writeFile(Table table, long offset) throws IOException {
        Event event = load.model().createEvent(0, offset);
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
        var partition = new PartitionKey(table.spec(), table.schema());
        partition.partition(new InternalRecordWrapper(table.schema().asStruct()).wrap(row));
        String location = table.locationProvider().newDataLocation("outside-" + offset + ".parquet");
        DataWriter<Record> writer = Parquet.writeData(table.io().newOutputFile(location))
                .forTable(table)
                .withPartition(partition)
                .createWriterFunc(GenericParquetWriter::create)
                .build();
        try (writer) {
            writer.write(row);
        }
        return writer.toDataFile();
    }
}
