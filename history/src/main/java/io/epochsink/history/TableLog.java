package io.epochsink.history;

import io.epochsink.table.history.ConsumerRecords;
import io.epochsink.table.history.LogDirectory;
import io.epochsink.table.history.LogHead;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.v1.LogSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;

/**
 * The retained part of a table's commit log, as one version of the table names it.
 *
 * @param snapshots oldest first; empty if {@code head} is
 * @param isComplete whether {@code snapshots} start with the first of the log
 * @param cutoffMillis the files of a state that was superseded before this time may be deleted
 */
record TableLog(
        String name,
        TableMetadata table,
        LogDirectory directory,
        Optional<LogHead> head,
        List<LogSnapshot> snapshots,
        boolean isComplete,
        long cutoffMillis,
        Duration gracePeriod,
        Duration interval) {
    /** The consumer NAME of the table TABLE is served as the table TABLE__NAME. */
    static final String CONSUMER_SEPARATOR = "__";

    /** Returns false while the table has rows and its log has no snapshot. */
    boolean hasStartingState() {
        Snapshot current = table.currentSnapshot();
        return !snapshots.isEmpty()
                || current == null
                || Summaries.findCount(current, SnapshotSummary.TOTAL_RECORDS_PROP)
                        .equals(Optional.of(0L));
    }

    /** Returns when the log was read, in Unix milliseconds. */
    long getReadMillis() {
        return cutoffMillis + gracePeriod.toMillis();
    }

    ConsumerRecords getConsumers() {
        return new ConsumerRecords(directory);
    }
}
