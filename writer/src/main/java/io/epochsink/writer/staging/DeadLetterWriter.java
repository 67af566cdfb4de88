package io.epochsink.writer.staging;

import io.epochsink.parquet.EncodedFile;
import io.epochsink.parquet.ParquetFileWriter;
import io.epochsink.parquet.ParquetLayout;
import io.epochsink.protocol.v1.Align;
import io.epochsink.storage.DeadLetterTable;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** Encodes the bad records of one epoch as one file of the {@link DeadLetterTable}. */
final class DeadLetterWriter {
    private static final ParquetLayout LAYOUT = new ParquetLayout(DeadLetterTable.SCHEMA, Map.of());

    private final ParquetFileWriter file = new ParquetFileWriter(LAYOUT);
    private final Align align;
    private final long epoch;

    DeadLetterWriter(Align align, long epoch) {
        this.align = align;
        this.epoch = epoch;
    }

    void writeRecord(int slice, long offset, byte[] rawBytes, String reason) {
        String sliceName =
                slice < align.getSlicesCount() ? align.getSlices(slice).getName() : Integer.toString(slice);
        file.writeRow(new Object[] {
            align.getSpec().getName().getBytes(StandardCharsets.UTF_8),
            slice,
            sliceName.getBytes(StandardCharsets.UTF_8),
            offset,
            epoch,
            rawBytes,
            reason.getBytes(StandardCharsets.UTF_8)
        });
    }

    EncodedFile finishFile() {
        return file.finishFile();
    }
}
