package io.epochsink.table.metadata;

import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.PartitionSummary;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * Removes the partition summaries by which some reader would skip a manifest that has matching rows.
 *
 * <p>Iceberg's Java library orders UUIDs as signed numbers and other readers as unsigned bytes, so a range of UUIDs is
 * not valid for both. Absent bounds mean that all values are null, so only the whole list of summaries can be omitted.
 */
public final class PortableSummaries {
    private PortableSummaries() {}

    /** Returns {@code manifest} without summaries if it has more than one value of a {@code uuid} partition field. */
    public static ManifestInfo removeUuidRanges(ManifestInfo manifest, PartitionSpec spec) {
        List<Types.NestedField> fields = spec.partitionType().fields();
        for (int index = 0; index < Math.min(fields.size(), manifest.getPartitionsCount()); index++) {
            PartitionSummary summary = manifest.getPartitions(index);
            if (fields.get(index).type().typeId() == Type.TypeID.UUID
                    && !summary.getLowerBound().equals(summary.getUpperBound())) {
                return manifest.toBuilder()
                        .clearPartitions()
                        .setLacksPartitions(true)
                        .build();
            }
        }
        return manifest;
    }
}
