package io.epochsink.compaction.rewrite.columns;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import io.epochsink.parquet.NestedLevels;
import io.epochsink.storage.LittleEndian;
import java.util.List;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.jspecify.annotations.Nullable;

/** Refuses rows that would shift the values of the other rows of an output, or give it bounds that exclude them. */
final class ColumnValidator {
    private static final long HIGH_BITS = 0x8080808080808080L;

    private final List<String> path;
    private final List<FieldRepetitionType> repetitions;
    private final boolean isText;

    ColumnValidator(ParquetColumn column) {
        path = List.of(column.descriptor().getPath());
        repetitions = column.path().stream()
                .map(node -> FieldRepetitionType.valueOf(node.getRepetition().name()))
                .toList();
        isText = LogicalTypeAnnotation.stringType().equals(column.getType().getLogicalTypeAnnotation());
    }

    /** Returns the value of {@code previous} for the next column, or throws {@link IllegalArgumentException}. */
    @Nullable
    NestedLevels checkRows(ColumnVector rows, int firstRow, int endRow, @Nullable NestedLevels previous) {
        if (isText) {
            checkText(rows, rows.getValueOffset(firstRow), rows.getValueOffset(endRow));
        }
        if (path.size() == 1) {
            return null;
        }
        NestedLevels levels = new NestedLevels(
                path,
                repetitions,
                rows.repetitionLevels.getArray(),
                rows.definitionLevels.getArray(),
                rows.getEntryOffset(firstRow),
                rows.getEntryOffset(endRow));
        levels.checkConsistency(previous);
        return levels;
    }

    private void checkText(ColumnVector rows, int startOffset, int endOffset) {
        byte[] bytes = rows.values.getArray();
        // The length prefixes of short values pass as ASCII too.
        if (isAscii(bytes, startOffset, endOffset)) {
            return;
        }
        for (int offset = startOffset; offset < endOffset; ) {
            int contentOffset = rows.getContentOffset(offset);
            offset = rows.getValueEnd(offset);
            checkArgument(
                    isAscii(bytes, contentOffset, offset)
                            || Utf8.isWellFormed(bytes, contentOffset, offset - contentOffset),
                    "a value of column %s is not valid UTF-8",
                    path);
        }
    }

    /** Returns false for a range that is shorter than a word. */
    private static boolean isAscii(byte[] bytes, int start, int end) {
        if (end - start < Long.BYTES) {
            return false;
        }
        for (int offset = start; offset < end - Long.BYTES; offset += Long.BYTES) {
            if ((LittleEndian.getLong(bytes, offset) & HIGH_BITS) != 0) {
                return false;
            }
        }
        return (LittleEndian.getLong(bytes, end - Long.BYTES) & HIGH_BITS) == 0;
    }
}
