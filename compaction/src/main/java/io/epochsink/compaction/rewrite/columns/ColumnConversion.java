package io.epochsink.compaction.rewrite.columns;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/**
 * Derives a column of the current schema from a column of an input file. If both are the same field, its type may have been
 * promoted, and fields on its path may have become optional. Otherwise the file lacks the field, and the source only gives the
 * nulls and list lengths of the innermost group that both share.
 */
final class ColumnConversion {
    private static final int INVALID_LEVEL = -1;

    private final ParquetColumn source;
    private final ParquetColumn target;
    private final boolean hasValues;
    /** A source entry with a higher repetition level is in a list that does not contain the target. */
    private final int sharedRepetitionLevel;
    /** The target's definition level for each of the source's. */
    private final int[] definitionLevels;

    /** The first {@code sharedDepth} nodes of both paths are the same fields. */
    ColumnConversion(ParquetColumn source, ParquetColumn target, int sharedDepth) {
        this.source = source;
        this.target = target;
        hasValues = sharedDepth == target.path().size();
        definitionLevels = new int[source.descriptor().getMaxDefinitionLevel() + 1];
        int sourceLevel = 0;
        int targetLevel = 0;
        int repetitionLevel = 0;
        for (int depth = 0; depth < sharedDepth; depth++) {
            if (!isRequired(source, depth)) {
                definitionLevels[sourceLevel++] = isRequired(target, depth) ? INVALID_LEVEL : targetLevel;
            }
            targetLevel += isRequired(target, depth) ? 0 : 1;
            repetitionLevel += target.path().get(depth).isRepetition(Type.Repetition.REPEATED) ? 1 : 0;
        }
        sharedRepetitionLevel = repetitionLevel;
        Arrays.fill(
                definitionLevels,
                sourceLevel,
                definitionLevels.length,
                !hasValues && isRequired(target, sharedDepth) ? INVALID_LEVEL : targetLevel);
    }

    static boolean isRequired(ParquetColumn column, int depth) {
        return column.path().get(depth).isRepetition(Type.Repetition.REQUIRED);
    }

    static IllegalArgumentException createNullFailure(ParquetColumn target) {
        return new IllegalArgumentException("a row has no value for a required field of column "
                + String.join(".", target.descriptor().getPath()));
    }

    boolean isIdentity() {
        return hasValues
                && hasSameType()
                && IntStream.range(0, definitionLevels.length).allMatch(level -> definitionLevels[level] == level);
    }

    /** Replaces the rows of {@code output}. */
    void convertRows(ColumnVector input, ColumnVector output) {
        output.clearRows();
        for (int entry = 0; entry < input.definitionLevels.getSize(); entry++) {
            int repetitionLevel = input.isRepeated ? input.repetitionLevels.getArray()[entry] & 0xFF : 0;
            if (repetitionLevel > sharedRepetitionLevel) {
                continue;
            }
            int definitionLevel = definitionLevels[input.definitionLevels.getArray()[entry] & 0xFF];
            if (definitionLevel == INVALID_LEVEL) {
                throw createNullFailure(target);
            }
            if (output.isRepeated) {
                output.repetitionLevels.write(repetitionLevel);
            }
            output.definitionLevels.write(definitionLevel);
        }
        if (hasValues && hasSameType()) {
            output.values.write(input.values.getArray(), 0, input.values.getSize());
        } else if (hasValues) {
            checkArgument(
                    input.valueWidth >= Integer.BYTES && output.valueWidth > input.valueWidth,
                    "Cannot promote %s to %s",
                    source.getType(),
                    target.getType());
            for (int offset = 0; offset < input.values.getSize(); offset += input.valueWidth) {
                promoteValue(input, offset, output);
            }
        }
        output.indexRows();
    }

    private boolean hasSameType() {
        return source.getTypeName() == target.getTypeName() && source.getValueWidth() == target.getValueWidth();
    }

    /** A decimal of more than 18 digits is a big-endian two's complement integer. */
    private void promoteValue(ColumnVector input, int offset, ColumnVector output) {
        switch (source.getTypeName()) {
            case FLOAT ->
                output.values.writeLong(Double.doubleToLongBits(Float.intBitsToFloat(input.values.getInt(offset))));
            case INT32 -> writeInteger(input.values.getInt(offset), output);
            case INT64 -> writeInteger(input.values.getLong(offset), output);
            default -> {
                output.values.writeRepeated(
                        input.values.getArray()[offset] < 0 ? -1 : 0, output.valueWidth - input.valueWidth);
                output.values.write(input.values.getArray(), offset, input.valueWidth);
            }
        }
    }

    private void writeInteger(long value, ColumnVector output) {
        if (target.getTypeName() == PrimitiveType.PrimitiveTypeName.INT64) {
            output.values.writeLong(value);
        } else {
            output.values.writeRepeated(value < 0 ? -1 : 0, output.valueWidth - Long.BYTES);
            output.values.writeLong(Long.reverseBytes(value));
        }
    }
}
