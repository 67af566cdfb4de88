package io.epochsink.history;

import io.epochsink.table.history.ConsumerRecords;
import io.epochsink.table.history.LogDirectory;
import org.apache.iceberg.TableMetadata;

/** One version of a table, without its segments. Retained states need no more, so they are usable while the log is off or damaged. */
record StoredTable(String name, TableMetadata metadata, LogDirectory directory) {
    ConsumerRecords getConsumers() {
        return new ConsumerRecords(directory);
    }
}
