package io.epochsink.table.definition;

import com.google.common.primitives.Longs;
import io.epochsink.storage.DeadLetterTable;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.metadata.ColumnHistory;
import io.epochsink.table.metadata.Manifests;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Checks that epochsink can write a table correctly. Each method throws {@link InvalidJobException} if it cannot. */
public final class TableChecks {
    private static final List<String> CODECS = List.of("zstd", "gzip", "snappy", "uncompressed");
    private static final Set<Type.TypeID> VERSION_3_TYPES = Set.of(
            Type.TypeID.TIMESTAMP_NANO,
            Type.TypeID.VARIANT,
            Type.TypeID.GEOMETRY,
            Type.TypeID.GEOGRAPHY,
            Type.TypeID.UNKNOWN);

    /** A writer that cannot parse one of these would fail every epoch, and the job's status would not name the cause. */
    private static final List<String> INTEGER_PROPERTIES = List.of(
            TableProperties.PARQUET_COMPRESSION_LEVEL,
            TableProperties.PARQUET_PAGE_ROW_LIMIT,
            TableProperties.PARQUET_PAGE_SIZE_BYTES,
            TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES,
            TableProperties.WRITE_TARGET_FILE_SIZE_BYTES);

    /** Iceberg's own writers refuse these too, unless {@code write.data.path} takes precedence. */
    private static final List<String> OBSOLETE_PATH_PROPERTIES =
            List.of("write.folder-storage.path", "write.object-storage.path");

    private static final List<String> ENCRYPTION_PROPERTIES = List.of(
            TableProperties.ENCRYPTION_TABLE_KEY,
            "parquet.crypto.factory.class",
            "parquet.encryption.column.keys",
            "parquet.encryption.footer.key",
            "parquet.encryption.uniform.key");

    private TableChecks() {}

    /** Checks what refuses a new job, but harms no row and so does not stop a running one. */
    public static void checkNewJob(String table, Schema schema, Map<String, String> properties) {
        String format = properties.getOrDefault(TableProperties.DEFAULT_FILE_FORMAT, "parquet");
        if (!format.strip().equalsIgnoreCase("parquet")) {
            throw refuseTable(
                    table, TableProperties.DEFAULT_FILE_FORMAT + " is '" + format + "', and only parquet is supported");
        }
        for (Types.NestedField column : schema.columns()) {
            if (MetadataColumns.isMetadataColumn(column.name().toLowerCase(Locale.ROOT))) {
                throw refuseTable(
                        table,
                        "column '" + column.name()
                                + "' has the name of an Iceberg metadata column, so engines cannot read it; rename it");
            }
        }
    }

    /** Checks that snapshots can be added to the table. */
    public static void checkCommittable(String table, TableMetadata metadata) {
        checkFormatVersion(table, Integer.toString(metadata.formatVersion()));
        checkEncryption(table, metadata.properties());
    }

    /** Checks that data files can be written for the table, whatever the job. */
    public static void checkWritable(String table, TableMetadata metadata) {
        checkCommittable(table, metadata);
        checkProperties(table, metadata.properties());
        checkColumnTypes(table, metadata.schema());
        checkPartitionSpec(table, metadata.spec());
    }

    /**
     * Describes a field of {@code spec} for which no manifest is readable by all engines. Iceberg's Java library 1.12 writes
     * and expects a length before a fixed value, against the Avro specification, which other readers follow.
     */
    public static Optional<String> findUnportableField(PartitionSpec spec) {
        return spec.fields().stream()
                .filter(field -> field.transform().isIdentity()
                        && spec.schema().findType(field.sourceId()) instanceof Types.FixedType)
                .findFirst()
                .map(field -> "partition field '%s' has type %s, on whose encoding in manifests engines disagree"
                        .formatted(field.name(), spec.schema().findType(field.sourceId())));
    }

    static void checkPartitionSpec(String table, PartitionSpec spec) {
        for (PartitionField field : spec.fields()) {
            if (field.transform() instanceof UnknownTransform) {
                throw refuseTable(table, "its partition transform " + field.transform() + " is unknown");
            }
        }
        findUnportableField(spec).ifPresent(reason -> {
            throw refuseTable(table, reason + "; partition by a bucket of the column, or by a binary column");
        });
    }

    /** Accepts columns that the table has or once had, so that schema evolution does not stop a job. */
    public static void checkJobColumns(TableDefinition definition, TableMetadata metadata) {
        Type columns = definition.schema().asStruct();
        if (!matchesHistory(metadata, ColumnHistory.readFrom(metadata), ColumnHistory.ROOT_ID, columns)) {
            throw refuseTable(
                    definition.identifier().toString(),
                    findMismatch("", columns, metadata.schema().asStruct()).orElseThrow()
                            + "; change the job's columns, or the table's schema");
        }
    }

    /** Checks that the files and manifests that are written for dead letters fit the table. */
    public static void checkDeadLetterTable(String table, TableMetadata metadata) {
        checkCommittable(table, metadata);
        PartitionSpec firstSpec = metadata.spec(0);
        // Metadata cleanup removes the first spec once another is the default.
        if ((firstSpec != null && !firstSpec.fields().isEmpty())
                || !DeadLetterTable.SCHEMA.columns().stream().allMatch(expected -> {
                    Types.NestedField actual = metadata.schema().findField(expected.fieldId());
                    return actual != null && actual.type().equals(expected.type());
                })) {
            throw refuseTable(table, "it is not an unpartitioned table with the dead-letter columns; rename it");
        }
    }

    static void checkFormatVersion(String table, String version) {
        if (!version.equals(Integer.toString(Manifests.TABLE_FORMAT_VERSION))) {
            throw refuseTable(table, "its format-version is " + version + ", and only version 2 is supported");
        }
    }

    static void checkProperties(String table, Map<String, String> properties) {
        checkEncryption(table, properties);
        checkDataLocation(table, properties);
        if (TableVersion.isUpsertEnabled(properties)) {
            throw refuseTable(
                    table,
                    TableProperties.UPSERT_ENABLED
                            + " is true, but epochsink only appends, so keys would be duplicated");
        }
        for (String key : INTEGER_PROPERTIES) {
            String value = properties.get(key);
            if (value != null && Longs.tryParse(value) == null) {
                throw refuseTable(table, key + " is '" + value + "', expected an integer");
            }
        }
        String codec = properties.getOrDefault(TableProperties.PARQUET_COMPRESSION, CODECS.get(0));
        if (!CODECS.contains(codec.toLowerCase(Locale.ROOT))) {
            throw refuseTable(
                    table, TableProperties.PARQUET_COMPRESSION + " is '" + codec + "', expected one of " + CODECS);
        }
    }

    static void checkColumnTypes(String table, Schema schema) {
        new TreeMap<>(TypeUtil.indexById(schema.asStruct())).forEach((id, field) -> {
            if (VERSION_3_TYPES.contains(field.type().typeId())) {
                throw refuseTable(
                        table,
                        "column '%s' has type %s, which needs format-version 3"
                                .formatted(schema.findColumnName(id), field.type()));
            }
            if (field.type() instanceof Types.DecimalType decimal && decimal.scale() > decimal.precision()) {
                throw refuseTable(
                        table,
                        "column '%s' has type %s, whose scale exceeds its precision"
                                .formatted(schema.findColumnName(id), decimal));
            }
        });
    }

    private static void checkEncryption(String table, Map<String, String> properties) {
        for (String key : ENCRYPTION_PROPERTIES) {
            if (properties.containsKey(key)) {
                throw refuseTable(table, "client-side encryption (" + key + ") is not supported; use s3.sse.type");
            }
        }
    }

    private static void checkDataLocation(String table, Map<String, String> properties) {
        if (properties.containsKey(TableProperties.WRITE_LOCATION_PROVIDER_IMPL)) {
            throw refuseTable(
                    table,
                    TableProperties.WRITE_LOCATION_PROVIDER_IMPL + " is not supported; replace it with "
                            + TableProperties.WRITE_DATA_LOCATION);
        }
        for (String key : OBSOLETE_PATH_PROPERTIES) {
            if (properties.containsKey(key) && !properties.containsKey(TableProperties.WRITE_DATA_LOCATION)) {
                throw refuseTable(table, key + " is obsolete; replace it with " + TableProperties.WRITE_DATA_LOCATION);
            }
        }
    }

    /** Returns whether each field of {@code jobType} matches a child that {@code parentId} has or once had under that name. */
    private static boolean matchesHistory(TableMetadata metadata, ColumnHistory history, int parentId, Type jobType) {
        return !jobType.isNestedType()
                || jobType.asNestedType().fields().stream()
                        .allMatch(field -> history.listFieldIds(parentId, field.name()).stream()
                                .anyMatch(id -> matchesKnownType(metadata, id, field.type())
                                        && matchesHistory(metadata, history, id, field.type())));
    }

    /** The type of a dropped column is unknown once its schemas are removed, and no longer matters. */
    private static boolean matchesKnownType(TableMetadata metadata, int fieldId, Type jobType) {
        List<Type> tableTypes = metadata.schemas().stream()
                .map(schema -> schema.findType(fieldId))
                .filter(Objects::nonNull)
                .toList();
        return tableTypes.isEmpty()
                || tableTypes.stream()
                        .anyMatch(tableType -> jobType.isNestedType()
                                ? jobType.typeId() == tableType.typeId()
                                : findMismatch("", jobType, tableType).isEmpty());
    }

    private static Optional<String> findMismatch(String path, Type jobType, Type tableType) {
        if (jobType.isNestedType() && jobType.typeId() == tableType.typeId()) {
            for (Types.NestedField field : jobType.asNestedType().fields()) {
                String fieldPath = path.isEmpty() ? field.name() : path + "." + field.name();
                Type actual = tableType.asNestedType().fieldType(field.name());
                Optional<String> mismatch = actual == null
                        ? Optional.of("it has no column '" + fieldPath + "'")
                        : findMismatch(fieldPath, field.type(), actual);
                if (mismatch.isPresent()) {
                    return mismatch;
                }
            }
            return Optional.empty();
        }
        return tableType.isPrimitiveType() && TypeUtil.isPromotionAllowed(jobType, tableType.asPrimitiveType())
                ? Optional.empty()
                : Optional.of("column '%s' is %s in the table and %s in the job".formatted(path, tableType, jobType));
    }

    static InvalidJobException refuseTable(String table, String reason) {
        return new InvalidJobException("Cannot write to table " + table + ": " + reason);
    }
}
