package io.epochsink.harness.reader;

import com.google.common.base.Preconditions;
import io.epochsink.harness.history.RowId;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.parquet.Parquet;

/** The outside client's delete files. Each deletes one row, and is named after that row's event id. */
public final class RowDeletes {
    private static final Pattern FILE_NAME = Pattern.compile(".*/delete-(.+)_(\\d+)_(\\d+)\\.parquet");

    private RowDeletes() {}

    public static DeleteFile writePositionDelete(Table table, DataFile file, long position, String eventId)
            throws IOException {
        PositionDeleteWriter<Record> writer =
                createBuilder(table, file, eventId).buildPositionWriter();
        try (writer) {
            writer.write(PositionDelete.<Record>create().set(file.location(), position));
        }
        return FileMetadata.deleteFileBuilder(table.spec())
                .copy(writer.toDeleteFile())
                .withReferencedDataFile(file.location())
                .build();
    }

    /** The delete file is in the partition of {@code file}. */
    public static DeleteFile writeEqualityDelete(Table table, DataFile file, String eventId) throws IOException {
        Schema schema = table.schema().select("event_id");
        EqualityDeleteWriter<Record> writer = createBuilder(table, file, eventId)
                .rowSchema(schema)
                .equalityFieldIds(schema.columns().get(0).fieldId())
                .createWriterFunc(GenericParquetWriter::create)
                .buildEqualityWriter();
        try (writer) {
            writer.write(GenericRecord.create(schema).copy("event_id", eventId));
        }
        return writer.toDeleteFile();
    }

    /** Throws {@link IllegalStateException} if the outside client did not write {@code deletes}. */
    static RowId getDeletedRow(DeleteFile deletes) {
        Matcher name = FILE_NAME.matcher(deletes.location());
        Preconditions.checkState(name.matches(), "no client of the run wrote %s", deletes.location());
        return new RowId(name.group(1), Integer.parseInt(name.group(2)), Long.parseLong(name.group(3)));
    }

    /** Returns whether {@code deletes} applies, by the Iceberg specification, to a data file that holds its row. */
    static boolean appliesTo(DeleteFile deletes, String dataLocation, long dataSequenceNumber) {
        return deletes.content() == FileContent.EQUALITY_DELETES
                ? dataSequenceNumber < deletes.dataSequenceNumber()
                : dataSequenceNumber <= deletes.dataSequenceNumber()
                        && dataLocation.equals(deletes.referencedDataFile());
    }

    private static Parquet.DeleteWriteBuilder createBuilder(Table table, DataFile file, String eventId) {
        String location = table.locationProvider().newDataLocation("delete-" + eventId.replace(':', '_') + ".parquet");
        return Parquet.writeDeletes(table.io().newOutputFile(location))
                .withSpec(table.spec())
                .withPartition(file.partition());
    }
}
