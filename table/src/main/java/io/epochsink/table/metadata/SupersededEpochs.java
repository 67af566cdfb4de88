package io.epochsink.table.metadata;

import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The value of a dead-letter table's property {@code epochsink.superseded-epochs.JOB}. The job's rows with an epoch in this
 * closed range may be from before a restore of the main table, or of an earlier job with the same name.
 *
 * @param earlierJobSequenceNumber that of the last snapshot which published for such a job; null if there is none on record
 */
public record SupersededEpochs(
        long firstEpoch, long lastEpoch, @Nullable Long earlierJobSequenceNumber) {
    public static final String PROPERTY_PREFIX = "epochsink.superseded-epochs.";
    public static final SupersededEpochs NONE = new SupersededEpochs(Long.MAX_VALUE, 0);

    public SupersededEpochs(long firstEpoch, long lastEpoch) {
        this(firstEpoch, lastEpoch, null);
    }

    public static SupersededEpochs readFrom(TableMetadata deadLetters, String job) {
        String json = deadLetters.properties().get(PROPERTY_PREFIX + job);
        return json == null ? NONE : JsonProperties.parseValue(PROPERTY_PREFIX + job, json, SupersededEpochs.class);
    }

    public SupersededEpochs extendRange(long first, long last) {
        return new SupersededEpochs(Math.min(firstEpoch, first), Math.max(lastEpoch, last), earlierJobSequenceNumber);
    }

    public SupersededEpochs withEarlierJob(long sequenceNumber) {
        return new SupersededEpochs(firstEpoch, lastEpoch, sequenceNumber);
    }

    public boolean containsEpoch(long epoch) {
        return epoch >= firstEpoch && epoch <= lastEpoch;
    }
}
