package io.epochsink.compaction.rewrite.columns;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Derives a column of the current schema from a column of an input file. If both are the same field, its type may have been
 * promoted, and fields on its path may have become optional. Otherwise the file lacks the field, and the source only gives the
 * nulls and list lengths of the innermost group that both share.
 */
final class ColumnConversion {
    private static final int INVALID_LEVEL = -1;

    private final ParquetColumn target;
    /** Null if the file lacks the field. */
    private final @Nullable ValueConversion values;
    /** A source entry with a higher repetition level is in a list that does not contain the target. */
    private final int sharedRepetitionLevel;
    /** The target's definition level for each of the source's. */
    private final int[] definitionLevels;

    /** The first {@code sharedDepth} nodes of both paths are the same fields. */
    ColumnConversion(ParquetColumn source, ParquetColumn target, int sharedDepth) {
        this.target = target;
        boolean hasValues = sharedDepth == target.path().size();
        checkArgument(
                hasValues == (sharedDepth == source.path().size())
                        && sharedDepth <= source.path().size()
                        && IntStream.range(0, sharedDepth)
                                .allMatch(depth -> isSameField(
                                        source.path().get(depth), target.path().get(depth))),
                "column %s is not nested as column %s of the table is",
                source.getName(),
                target.getName());
        values = hasValues ? new ValueConversion(source, target) : null;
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
        return new IllegalArgumentException("a row has no value for a required field of column " + target.getName());
    }

    /** The repeated group of a list or map is no field, so its id has no meaning. */
    private static boolean isSameField(Type source, Type target) {
        return target.isRepetition(Type.Repetition.REPEATED)
                ? source.isRepetition(Type.Repetition.REPEATED)
                : !source.isRepetition(Type.Repetition.REPEATED)
                        && target.getId().equals(source.getId());
    }

    boolean isIdentity() {
        return values != null
                && values.isIdentity()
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
        if (values != null) {
            values.convertValues(input, output.values);
        }
        output.indexRows();
    }
}
