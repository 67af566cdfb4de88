package io.epochsink.harness.reader;

import com.google.common.base.Preconditions;
import io.epochsink.harness.history.RowId;
import java.io.IOException;
import java.util.Objects;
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
import org.jspecify.annotations.Nullable;

/** The outside client's delete files. Each deletes one row, and is named after that row's event id. */
public final class RowDeletes {
    private static final Pattern FILE_NAME = Pattern.compile(".*/delete-(.+)_(\\d+)_(\\d+)\\.parquet");

    /** A delete file for {@code row}. {@code dataLocation} is null for an equality delete. */
    public record Delete(
            RowId row, long sequenceNumber, @Nullable String dataLocation) {
        /** Throws {@link IllegalStateException} if the outside client did not write {@code file}. */
        static Delete fromFile(DeleteFile file) {
            Matcher name = FILE_NAME.matcher(file.location());
            Preconditions.checkState(name.matches(), "no client of the run wrote %s", file.location());
            return new Delete(
                    new RowId(name.group(1), Integer.parseInt(name.group(2)), Long.parseLong(name.group(3))),
                    file.dataSequenceNumber(),
                    file.content() == FileContent.EQUALITY_DELETES
                            ? null
                            : Objects.requireNonNull(file.referencedDataFile(), "referenced_data_file"));
        }

        /** Returns whether it applies, by the Iceberg specification, to a data file that holds its row. */
        boolean appliesTo(String location, long dataSequenceNumber) {
            return dataLocation == null
                    ? dataSequenceNumber < sequenceNumber
                    : dataSequenceNumber <= sequenceNumber && location.equals(dataLocation);
        }
    }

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

    private static Parquet.DeleteWriteBuilder createBuilder(Table table, DataFile file, String eventId) {
        String location = table.locationProvider().newDataLocation("delete-" + eventId.replace(':', '_') + ".parquet");
        return Parquet.writeDeletes(table.io().newOutputFile(location))
                .withSpec(table.spec())
                .withPartition(file.partition());
    }
}
