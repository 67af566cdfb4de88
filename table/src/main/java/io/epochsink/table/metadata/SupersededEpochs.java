package io.epochsink.table.metadata;

import static java.util.Objects.requireNonNull;

import io.epochsink.table.api.TableVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The value of a dead-letter table's property {@code epochsink.superseded-epochs.JOB}. The job's rows with an epoch in this
 * closed range may be from before a restore of the main table, or of an earlier job with the same name.
 *
 * @param earlierJobSequenceNumber that of a snapshot with dead letters of such a job that cannot be published again; null if none
 * @param rowCount the most rows of these epochs that no watermark counts; null before release 0.5.0
 * @param earlierJobs oldest first; null before release 0.5.0
 * @param unrecordedJobSequenceNumber that of a snapshot after every dead letter of a job that release 0.3.0 or 0.4.0 replaced; null if none, and before release 0.5.0
 */
public record SupersededEpochs(
        long firstEpoch,
        long lastEpoch,
        @Nullable Long earlierJobSequenceNumber,
        @Nullable Long rowCount,
        @Nullable List<EarlierJob> earlierJobs,
        @Nullable Long unrecordedJobSequenceNumber) {
    public static final String PROPERTY_PREFIX = TableVersion.SUPERSEDED_EPOCHS_PREFIX;
    public static final SupersededEpochs NONE = new SupersededEpochs(Long.MAX_VALUE, 0);

    /**
     * A job whose name was reused.
     *
     * @param watermark its last one in the dead-letter table
     * @param completeSequenceNumbers these snapshots and their descendants have published up to {@code watermark}
     */
    public record EarlierJob(JobWatermark watermark, List<Long> completeSequenceNumbers) {
        public EarlierJob {
            requireNonNull(watermark, "watermark");
            completeSequenceNumbers = List.copyOf(completeSequenceNumbers);
        }
    }

    /** A null element fails here, so that the property counts as unreadable. */
    public SupersededEpochs {
        earlierJobs = earlierJobs == null ? null : List.copyOf(earlierJobs);
    }

    public SupersededEpochs(long firstEpoch, long lastEpoch) {
        this(firstEpoch, lastEpoch, null, null, null, null);
    }

    public static SupersededEpochs readFrom(TableMetadata deadLetters, String job) {
        String json = deadLetters.properties().get(PROPERTY_PREFIX + job);
        return json == null ? NONE : JsonProperties.parseValue(PROPERTY_PREFIX + job, json, SupersededEpochs.class);
    }

    public SupersededEpochs addEpochs(long first, long last, long addedRowCount) {
        return new SupersededEpochs(
                Math.min(firstEpoch, first),
                Math.max(lastEpoch, last),
                earlierJobSequenceNumber,
                countRows() + addedRowCount,
                earlierJobs,
                unrecordedJobSequenceNumber);
    }

    /** Records {@code watermark} as the last of its job, and adds {@code completeSequenceNumbers} to those of that job. */
    public SupersededEpochs putEarlierJob(JobWatermark watermark, List<Long> completeSequenceNumbers) {
        Map<String, EarlierJob> jobsByUuid = new LinkedHashMap<>();
        listEarlierJobs().forEach(job -> jobsByUuid.put(job.watermark().jobUuid(), job));
        jobsByUuid.merge(
                watermark.jobUuid(),
                new EarlierJob(watermark, completeSequenceNumbers),
                (recorded, added) -> new EarlierJob(
                        watermark,
                        Stream.concat(recorded.completeSequenceNumbers().stream(), completeSequenceNumbers.stream())
                                .toList()));
        return new SupersededEpochs(
                firstEpoch,
                lastEpoch,
                earlierJobSequenceNumber,
                rowCount,
                List.copyOf(jobsByUuid.values()),
                unrecordedJobSequenceNumber);
    }

    public SupersededEpochs withLostSnapshot(long sequenceNumber) {
        return new SupersededEpochs(
                firstEpoch, lastEpoch, sequenceNumber, countRows(), earlierJobs, unrecordedJobSequenceNumber);
    }

    public SupersededEpochs withUnrecordedJob(long sequenceNumber) {
        return new SupersededEpochs(
                firstEpoch, lastEpoch, earlierJobSequenceNumber, rowCount, earlierJobs, sequenceNumber);
    }

    public List<EarlierJob> listEarlierJobs() {
        return earlierJobs == null ? List.of() : earlierJobs;
    }

    public long countRows() {
        return rowCount == null ? 0 : rowCount;
    }

    public boolean containsEpoch(long epoch) {
        return epoch >= firstEpoch && epoch <= lastEpoch;
    }
}
