package io.epochsink.table.metadata;

import org.apache.iceberg.TableMetadata;

/**
 * The value of a dead-letter table's property {@code epochsink.superseded-epochs.JOB}. The job's rows with an epoch in this
 * closed range may be from before a restore of the main table, or of an earlier job with the same name.
 */
public record SupersededEpochs(long firstEpoch, long lastEpoch) {
    public static final String PROPERTY_PREFIX = "epochsink.superseded-epochs.";
    public static final SupersededEpochs NONE = new SupersededEpochs(Long.MAX_VALUE, 0);

    public static SupersededEpochs readFrom(TableMetadata deadLetters, String job) {
        String json = deadLetters.properties().get(PROPERTY_PREFIX + job);
        return json == null ? NONE : JsonProperties.parseValue(PROPERTY_PREFIX + job, json, SupersededEpochs.class);
    }

    public SupersededEpochs extendRange(long first, long last) {
        return new SupersededEpochs(Math.min(firstEpoch, first), Math.max(lastEpoch, last));
    }

    public boolean containsEpoch(long epoch) {
        return epoch >= firstEpoch && epoch <= lastEpoch;
    }
}
