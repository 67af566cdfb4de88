package io.epochsink.table.commit;

import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.storage.EarlierRows;
import io.epochsink.table.api.IntentEncoder;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PropertyUtil;

/** The table property with a job's field identities, of which the committer interprets only the {@link SharedUnits}. */
public final class FieldIdentities {
    private static final Pattern BINARY_FORMAT = Pattern.compile("\"format\"\\s*:\\s*\"(?i:avro|protobuf)\"");

    private FieldIdentities() {}

    /** Returns the empty string if the table has no such property. */
    public static String readProperty(TableMetadata metadata, String job) {
        return metadata.property(IntentEncoder.FIELD_IDENTITIES_PREFIX + job, "");
    }

    /** Returns whether {@code json} is the job's property, with or without the units of other jobs that its layout adds. */
    static boolean hasIdentities(TableMetadata metadata, String job, String json) {
        String stored = readProperty(metadata, job);
        return stored.equals(json) || readUnits(metadata).addUnits(job, stored).equals(json);
    }

    /** Returns the identities for the job's layout. */
    static String resolveIdentities(TableMetadata metadata, JobSpec spec, Supplier<SharedUnits> units) {
        String stored = readProperty(metadata, spec.getName());
        String options = spec.getSource().getOptionsJson();
        // The registry shows which meanings earlier rows can have. A JSON job may never store identities, so its mark
        // must not
        // change with the table's columns.
        String own = stored.isEmpty() && hasRows(metadata) && options.contains("\"schema_registry_url\"")
                ? EarlierRows.encodeIdentities(
                        BINARY_FORMAT.matcher(options).find() ? metadata.lastColumnId() : Integer.MAX_VALUE)
                : stored;
        return options.contains("\"schema_registry_url\"") || options.contains("\"schema_texts\"")
                ? units.get().addUnits(spec.getName(), own)
                : own;
    }

    static SharedUnits readUnits(TableMetadata metadata) {
        return new SharedUnits(
                PropertyUtil.propertiesWithPrefix(metadata.properties(), IntentEncoder.FIELD_IDENTITIES_PREFIX),
                metadata);
    }

    private static boolean hasRows(TableMetadata metadata) {
        Snapshot head = metadata.currentSnapshot();
        return head != null
                && (head.summary() == null || !"0".equals(head.summary().get(SnapshotSummary.TOTAL_RECORDS_PROP)));
    }
}
