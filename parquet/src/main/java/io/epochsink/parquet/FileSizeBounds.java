package io.epochsink.parquet;

import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.types.Type.TypeID;

/**
 * Upper bounds of what a file of a layout needs besides its rows, so that limits can be applied before it is encoded.
 *
 * @param schemaBytes the part of the footer that describes the schema
 * @param rowGroupBytes the page headers and column metadata of one row group, without minimums and maximums
 * @param statisticsBytes the minimums and maximums of one row group
 * @param descriptionBytes the serialized column statistics of the file's {@code StagedFile}
 * @param blockIndexBytes the memory of a {@link RowBlock} besides its rows
 */
public record FileSizeBounds(
        long schemaBytes, long rowGroupBytes, long statisticsBytes, long descriptionBytes, long blockIndexBytes) {
    private static final int CHUNK_BYTES = 96;
    /** The framing of a {@code ColumnStatistics}, its field id, and its size and three counts below 2^28. */
    private static final int COUNTS_BYTES = 3 + 6 + 4 * 5;

    private static final int BOUND_FRAMING_BYTES = 3;
    private static final int MAX_UTF8_CHARACTER_BYTES = 4;

    public static FileSizeBounds computeBounds(ParquetLayout layout) {
        long rowGroupBytes = 0;
        long statisticsBytes = 0;
        long descriptionBytes = 0;
        for (LeafColumn column : layout.getColumns()) {
            rowGroupBytes += CHUNK_BYTES + String.join(".", column.path()).length();
            statisticsBytes += 2L * (column.valueWidth() == 0 ? ValueStatistics.MAX_BOUND_LENGTH : column.valueWidth());
            if (!(column.metricsMode() instanceof MetricsModes.None)) {
                descriptionBytes += COUNTS_BYTES + 2L * computeBoundBytes(column);
            }
        }
        // The footer has the schema twice, and its Parquet form is the shorter one.
        long schemaBytes = 2L * layout.getSchemaJson().length() + CHUNK_BYTES;
        long blockIndexBytes =
                (long) RowBlock.INDEX_BYTES_PER_COLUMN * layout.getColumns().size();
        return new FileSizeBounds(schemaBytes, rowGroupBytes, statisticsBytes, descriptionBytes, blockIndexBytes);
    }

    /** Returns the memory of a file without rows. A description's objects take about twice its serialized bound. */
    public long getFileOverheadBytes() {
        return schemaBytes + rowGroupBytes + 2 * descriptionBytes;
    }

    private static int computeBoundBytes(LeafColumn column) {
        if (column.maxRepetitionLevel() > 0 || column.metricsMode() instanceof MetricsModes.Counts) {
            return 0;
        }
        int characterBytes = column.icebergType().typeId() == TypeID.STRING ? MAX_UTF8_CHARACTER_BYTES : 1;
        return BOUND_FRAMING_BYTES
                + (column.valueWidth() > 0
                        ? column.valueWidth()
                        : characterBytes * StatisticsConverter.getBoundLength(column.metricsMode()));
    }
}
