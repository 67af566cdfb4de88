package io.epochsink.table.api;

import java.util.Map;

/** The job records of a table, as one read has found them. */
public interface JobRecords {
    /**
     * Returns the jobs whose watermark a restore of the catalog has removed from {@code view}, or whose earlier retirement it has
     * brought back. The values are UUIDs for new watermarks. It performs no I/O.
     */
    Map<String, String> listLostJobs(TableView view);

    /** Returns false if the result for {@code view} depends on records that the read has skipped. */
    default boolean coversView(TableView view) {
        return true;
    }
}
