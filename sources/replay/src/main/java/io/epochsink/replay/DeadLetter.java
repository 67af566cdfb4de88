package io.epochsink.replay;

import io.epochsink.storage.DeadLetterReason;
import io.epochsink.storage.DeadLetterTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.parquet.Parquet;

/** A row of the dead-letter table. */
record DeadLetter(String slice, long offset, long epoch, ByteBuffer value, String reason) {
    static DeadLetter fromRow(Record row) {
        return new DeadLetter(
                (String) row.getField("slice_name"),
                (Long) row.getField("source_offset"),
                (Long) row.getField("epoch"),
                (ByteBuffer) row.getField("raw_bytes"),
                (String) row.getField("reason"));
    }

    static void readFile(InputFile file, Consumer<DeadLetter> consumer) {
        try (CloseableIterable<Record> rows = Parquet.read(file)
                .project(DeadLetterTable.SCHEMA)
                .createReaderFunc(type -> GenericParquetReaders.buildReader(DeadLetterTable.SCHEMA, type))
                .build()) {
            rows.forEach(row -> consumer.accept(fromRow(row)));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + file.location(), e);
        }
    }

    DeadLetterReason getType() {
        return DeadLetterReason.parseReason(reason);
    }
}
