package io.epochsink.table.history;

import io.epochsink.table.api.CommitLogStore;
import io.epochsink.table.metadata.JsonProperties;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;

/**
 * The value of {@link CommitLogStore#PROPERTY}.
 *
 * @param location of the last segment
 * @param snapshotId the last snapshot of the table that the segment covers
 */
public record LogHead(String tableUuid, String location, long snapshotId) {
    /**
     * Returns nothing if the table has no log, or was created with another table's properties.
     *
     * @throws io.epochsink.table.api.InvalidJobException if the property is unreadable
     */
    public static Optional<LogHead> readFrom(TableMetadata table) {
        return Optional.ofNullable(table.properties().get(CommitLogStore.PROPERTY))
                .map(json -> JsonProperties.parseValue(CommitLogStore.PROPERTY, json, LogHead.class))
                .filter(head -> table.uuid().equals(head.tableUuid));
    }

    String toJson() {
        return JsonProperties.formatValue(this);
    }
}
