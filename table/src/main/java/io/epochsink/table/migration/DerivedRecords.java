package io.epochsink.table.migration;

import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.ledger.JobRecord;
import io.epochsink.table.ledger.JobRecord.Event;
import io.epochsink.table.ledger.JobRecord.SavedPosition;
import io.epochsink.table.ledger.JobRecord.State;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.ledger.PositionReader;
import java.util.Optional;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives an unreadable job record from its job's watermark. A record's location has the hash of its content, so a candidate
 * with that location is the stored record, also after a restore of the catalog. Methods block.
 */
public record DerivedRecords(JobRecordStore store, LoadedTable table, String catalogId) {
    private static final Logger LOG = LoggerFactory.getLogger(DerivedRecords.class);
    /** Limits the candidates for a job whose source time was reset often. */
    private static final int MAX_SOURCE_TIME_GENERATION_COUNT = 16;

    /** The result is empty if the record at {@code location} has a fact that the table lacks, or if the ledger is unreadable. */
    public Optional<JobRecord> deriveRecord(String location) {
        String job = JobRecordStore.parseJobName(location);
        try {
            return table.findWatermark(job)
                    .flatMap(watermark -> findMatch(location, State.ACTIVE, SavedPosition.NONE)
                            .or(() -> findMatch(
                                    location,
                                    State.DELETED,
                                    SavedPosition.of(PositionReader.readIntactPosition(store.storage(), watermark)))));
        } catch (RuntimeException error) {
            LOG.debug("Cannot derive the job record {}", location, error);
            return Optional.empty();
        }
    }

    private Optional<JobRecord> findMatch(String location, State state, SavedPosition saved) {
        String job = JobRecordStore.parseJobName(location);
        long generation = JobRecordStore.parseGeneration(location);
        JobRecord.Identity identity = table.identifyJob(job, catalogId);
        return LongStream.iterate(
                        table.findSourceTime(job).orElseThrow().generation(), value -> value >= 0, value -> value - 1)
                .limit(MAX_SOURCE_TIME_GENERATION_COUNT)
                .mapToObj(sourceTimeGeneration ->
                        new JobRecord(generation, identity, new Event(state, sourceTimeGeneration, saved)))
                .filter(candidate -> store.getLocation(candidate).equals(location))
                .findFirst();
    }
}
