package io.epochsink.table.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.epochsink.table.api.SliceKey;
import io.epochsink.table.metadata.ColumnHistory;
import io.epochsink.table.metadata.JsonProperties;
import io.epochsink.table.metadata.TableLocations;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * An immutable fact without which a job cannot read its records again after a restore of the catalog. It is stored before the
 * first epoch that depends on it is prepared.
 *
 * @param jobUuid empty for columns, which all jobs of the table share
 * @param table a registered copy of the table differs in this name or in {@code catalogId}
 * @param columns those of one schema, parents first; empty for a truncation
 * @param columnTypes by field id, in the form of {@link #formatType}; null for a truncation
 */
public record JobRequirement(
        String jobUuid,
        String table,
        String catalogId,
        List<ColumnHistory.Name> columns,
        @Nullable SortedMap<Integer, String> columnTypes,
        @Nullable Truncation truncation) {
    /** An entry of {@code source.accept_truncation}: the slice has other records below {@code offset} than the job has saved. */
    public record Truncation(SliceKey slice, long offset) {
        public Truncation {
            requireNonNull(slice, "slice is missing");
        }
    }

    public JobRequirement {
        requireNonNull(jobUuid, "job_uuid is missing");
        columns = List.copyOf(columns);
    }

    /** Returns the name of a primitive type, and otherwise {@code struct}, {@code list} or {@code map}. */
    public static String formatType(Type type) {
        return type.isPrimitiveType() ? type.toString() : type.typeId().name().toLowerCase(Locale.ROOT);
    }

    static SortedMap<Integer, String> listColumnTypes(Schema schema) {
        return ImmutableSortedMap.copyOf(
                Maps.transformValues(TypeUtil.indexById(schema.asStruct()), field -> formatType(field.type())));
    }

    public static String getDirectory(TableLocations locations) {
        return locations.ledger() + "/requirements/";
    }

    /** Returns the requirement of a table's jobs for {@code schema}. */
    public static JobRequirement createForSchema(String table, String catalogId, Schema schema) {
        return new JobRequirement("", table, catalogId, ColumnHistory.listNames(schema), listColumnTypes(schema), null);
    }

    /**
     * The name has the hash of the content, so a repetition stores the same object again. The path of a truncation has its
     * slice, so that jobs of other topics need not read it.
     */
    public String getLocation(TableLocations locations, String job) {
        return getDirectory(locations)
                + (truncation == null ? "" : job + "/" + truncation.slice().name() + "/")
                + Hashing.sha256().hashBytes(encodeJson()).toString().substring(0, 32) + ".json";
    }

    byte[] encodeJson() {
        return JsonProperties.formatValue(this).getBytes(UTF_8);
    }
}
