package io.epochsink.parquet;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochsink.storage.ObjectStorage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetMergerTest {
    private static final int COLUMN_COUNT = 100;
    private static final Schema SCHEMA = new Schema(IntStream.rangeClosed(1, COLUMN_COUNT)
            .mapToObj(id -> optional(id, "c" + id, Types.BinaryType.get()))
            .toList());

    @AutoClose
    private final ObjectStorage storage = ObjectStorage.create(Map.of());

    @AutoClose
    private final ParquetMerger merger = new ParquetMerger();

    @TempDir
    Path directory;

    /** A reader holds one page of each column. A merged file is merged again if another client rewrites its manifest. */
    @Test
    void secondMergeKeepsLargeValuesOutOfThePagesOfEarlierRows() throws IOException {
        List<ParquetMerger.Input> inputs = new ArrayList<>();
        for (int columnIndex = 0; columnIndex < COLUMN_COUNT; columnIndex++) {
            inputs.add(writeRow(columnIndex, new byte[800_000]));
        }

        ParquetMerger.Input output = mergeFiles(List.of(mergeFiles(inputs)));

        byte[] content = storage.getObject(output.location());
        RowGroup rowGroup = Iterables.getOnlyElement(
                new ParquetInput(storage, output).getFooter().getRow_groups());
        long firstPageBytes = 0;
        for (ColumnChunk chunk : rowGroup.getColumns()) {
            int offset = Math.toIntExact(chunk.getMeta_data().getData_page_offset());
            firstPageBytes += Util.readPageHeader(new ByteArrayInputStream(content, offset, content.length - offset))
                    .getUncompressed_page_size();
        }
        assertThat(rowGroup.getNum_rows()).isEqualTo(COLUMN_COUNT);
        assertThat(firstPageBytes).isLessThan(20 << 20);
    }

    /** The row is null in all other columns than {@code columnIndex}. */
    private ParquetMerger.Input writeRow(int columnIndex, byte[] value) throws IOException {
        ParquetLayout layout = new ParquetLayout(SCHEMA, Map.of());
        ColumnBatch batch = new ColumnBatch(layout);
        for (int index = 0; index < COLUMN_COUNT; index++) {
            if (index == columnIndex) {
                batch.getColumn(index).writeBytes(0, value, 0, value.length);
            } else {
                batch.getColumn(index).writeLevels(0, 0);
            }
        }
        batch.commitRow(0);
        ParquetFileWriter writer = new ParquetFileWriter(layout);
        writer.writeBlocks(batch.drainBlocks());
        Path path = Files.write(
                directory.resolve(columnIndex + ".parquet"), writer.finishFile().content());
        return new ParquetMerger.Input("file:" + path, Files.size(path), 1);
    }

    private ParquetMerger.Input mergeFiles(List<ParquetMerger.Input> inputs) {
        ParquetMerger.MergedFile merged = Iterables.getOnlyElement(merger.mergeFiles(
                storage, inputs, SCHEMA, Map.of(), () -> "file:" + directory.resolve(UUID.randomUUID() + ".parquet")));
        return new ParquetMerger.Input(
                merged.location(),
                merged.description().getSizeBytes(),
                merged.description().getRowCount());
    }
}
