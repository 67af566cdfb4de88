package io.epochsink.table.api;

import java.util.Map;

/**
 * The optional parts of a request.
 *
 * @param hasTableTimes whether it has the table's source time and saved-through time
 * @param recordsDeadLetterEpochs whether it records which epochs have dead letters, beyond the removal of a watermark.
 *     False while a committer may follow that would leave this record incomplete. An existing record is always updated.
 * @param deletedDeadLetterCounts by job UUID, the dead letters that are known to be deleted or replayed, less those of the base's {@link TableView#findReplayedCount}
 */
public record RequestOptions(
        boolean hasTableTimes, boolean recordsDeadLetterEpochs, Map<String, Long> deletedDeadLetterCounts) {
    public static final RequestOptions DEFAULTS = new RequestOptions(true, true, Map.of());
}
