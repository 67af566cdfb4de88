package io.epochsink.compaction.rewrite.columns;

import static com.google.common.base.Preconditions.checkArgument;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;

import com.google.common.collect.Sets;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/**
 * Checks that Iceberg's readers read a staged file as its writer meant it. The file is committed unconverted, so this is
 * stricter than {@link ValueConversion}. Methods throw {@link IllegalArgumentException}. See journal/bug-unreadable-staged-files.md.
 */
final class ReadableFormat {
    /** Java readers lack Brotli and LZO, and libraries disagree on the framing of the deprecated LZ4. */
    private static final Set<CompressionCodecName> CODECS = Sets.immutableEnumSet(
            CompressionCodecName.UNCOMPRESSED,
            CompressionCodecName.SNAPPY,
            CompressionCodecName.GZIP,
            CompressionCodecName.ZSTD,
            CompressionCodecName.LZ4_RAW);

    private ReadableFormat() {}

    static void checkCodecs(BlockMetaData rowGroup) {
        for (ColumnChunkMetaData chunk : rowGroup.getColumns()) {
            checkArgument(
                    CODECS.contains(chunk.getCodec()),
                    "column %s has the codec %s, and Iceberg's readers need one of %s",
                    chunk.getPath().toDotString(),
                    chunk.getCodec(),
                    CODECS);
        }
    }

    /** {@code expected} is Iceberg's mapping of the table's schema. */
    static void checkSchema(MessageType actual, MessageType expected) {
        for (ParquetColumn column : ParquetColumn.listColumns(actual)) {
            // PyIceberg refuses such a file even if the table has no use for the column.
            checkArgument(
                    column.path().stream()
                            .allMatch(node -> node.getId() != null || node.isRepetition(Type.Repetition.REPEATED)),
                    "column %s lacks a field id",
                    column.getName());
        }
        checkStruct("", actual, expected);
    }

    /** {@code prefix} is the struct's path and a dot, or empty. */
    private static void checkStruct(String prefix, GroupType actual, GroupType expected) {
        for (Type field : expected.getFields()) {
            Optional<Type> stored = findField(actual, field.getId());
            if (stored.isPresent()) {
                checkField(prefix + field.getName(), stored.get(), field);
            } else if (actual.containsField(field.getName())) {
                // Readers would return null in place of the column's values.
                Type.ID id = actual.getType(field.getName()).getId();
                checkArgument(
                        findField(expected, id).isPresent(),
                        "column %s has the field id %s, expected %s",
                        prefix + field.getName(),
                        id,
                        field.getId());
            }
        }
    }

    private static Optional<Type> findField(GroupType struct, Type.ID id) {
        return struct.getFields().stream()
                .filter(field -> Objects.equals(field.getId(), id))
                .findFirst();
    }

    private static void checkField(String name, Type actual, Type expected) {
        boolean isReadable = expected.getId().equals(actual.getId())
                && !actual.isRepetition(Type.Repetition.REPEATED)
                && actual.isPrimitive() == expected.isPrimitive()
                && (expected.isPrimitive()
                        ? isReadableAs(actual.asPrimitiveType(), expected.asPrimitiveType())
                        : hasSameNesting(actual.asGroupType(), expected.asGroupType()));
        if (!isReadable) {
            throw new IllegalArgumentException("column %s is stored as '%s', and Iceberg's readers need '%s'"
                    .formatted(name, actual, expected)
                    .replaceAll("\\s+", " "));
        }
        if (expected.isPrimitive()) {
            return;
        }
        if (expected.getLogicalTypeAnnotation() == null) {
            checkStruct(name + ".", actual.asGroupType(), expected.asGroupType());
            return;
        }
        // Readers find a list's element, and a map's key and value, by position.
        GroupType actualEntry = actual.asGroupType().getType(0).asGroupType();
        GroupType expectedEntry = expected.asGroupType().getType(0).asGroupType();
        for (int index = 0; index < expectedEntry.getFieldCount(); index++) {
            checkField(
                    name + "." + expectedEntry.getFieldName(index),
                    actualEntry.getType(index),
                    expectedEntry.getType(index));
        }
    }

    /** A list or map must have three levels. Some names of a list's repeated group make readers take that for the element. */
    private static boolean hasSameNesting(GroupType actual, GroupType expected) {
        LogicalTypeAnnotation annotation = expected.getLogicalTypeAnnotation();
        if (!Objects.equals(actual.getLogicalTypeAnnotation(), annotation)) {
            return false;
        }
        return annotation == null
                || (actual.getFieldCount() == 1
                        && actual.getType(0) instanceof GroupType entry
                        && entry.isRepetition(Type.Repetition.REPEATED)
                        && entry.getFieldCount()
                                == expected.getType(0).asGroupType().getFieldCount()
                        && !(annotation instanceof ListLogicalTypeAnnotation
                                && ParquetSchemaUtil.determineListElementType(actual)
                                        .equals(entry)));
    }

    /** Besides the type itself, readers take those that can be promoted to it. They ignore whether a time is adjusted to UTC. */
    private static boolean isReadableAs(PrimitiveType actual, PrimitiveType expected) {
        LogicalTypeAnnotation annotation = actual.getLogicalTypeAnnotation();
        LogicalTypeAnnotation expectedAnnotation = expected.getLogicalTypeAnnotation();
        var physicalType = actual.getPrimitiveTypeName();
        boolean hasSamePhysicalType = physicalType == expected.getPrimitiveTypeName();
        if (expectedAnnotation instanceof DecimalLogicalTypeAnnotation decimal) {
            return annotation instanceof DecimalLogicalTypeAnnotation stored
                    && stored.getScale() == decimal.getScale()
                    && stored.getPrecision() <= decimal.getPrecision()
                    && physicalType != BINARY;
        }
        if (expectedAnnotation instanceof TimestampLogicalTypeAnnotation timestamp) {
            return annotation instanceof TimestampLogicalTypeAnnotation stored
                    && stored.getUnit() == timestamp.getUnit();
        }
        if (expectedAnnotation instanceof TimeLogicalTypeAnnotation time) {
            return annotation instanceof TimeLogicalTypeAnnotation stored && stored.getUnit() == time.getUnit();
        }
        return switch (expected.getPrimitiveTypeName()) {
            case INT32, INT64 ->
                expectedAnnotation != null
                        ? expectedAnnotation.equals(annotation)
                        : (hasSamePhysicalType || physicalType == INT32)
                                && (annotation == null
                                        || (annotation instanceof IntLogicalTypeAnnotation integer
                                                && integer.isSigned()));
            case DOUBLE -> (hasSamePhysicalType || physicalType == FLOAT) && annotation == null;
            case FIXED_LEN_BYTE_ARRAY ->
                hasSamePhysicalType
                        && actual.getTypeLength() == expected.getTypeLength()
                        && (annotation == null || annotation.equals(expectedAnnotation));
            default -> hasSamePhysicalType && Objects.equals(annotation, expectedAnnotation);
        };
    }
}
