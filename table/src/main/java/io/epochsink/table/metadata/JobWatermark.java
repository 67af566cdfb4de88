package io.epochsink.table.metadata;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.epochsink.table.api.InvalidJobException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The value of the table property {@code epochsink.watermark.JOB}.
 *
 * @param digest in hexadecimal; empty at epoch 0
 * @param snapshot the snapshot that added the epoch, which may have expired
 * @param firstSequenceNumber that of the snapshot which created the watermark
 * @param ledger the location of the epoch's ledger entry; empty at epoch 0
 * @param rowCount the rows that the job has added to this table in all its epochs
 * @param sourceTime the source-time watermark, in ISO 8601
 * @param savedThrough the time by which every record that had reached the source is saved, in ISO 8601
 * @param republications null except in a dead-letter table, after a rollback, a restore or the job's replacement
 */
public record JobWatermark(
        String jobUuid,
        long epoch,
        String digest,
        @JsonUnwrapped SnapshotPosition snapshot,
        long firstSequenceNumber,
        String ledger,
        long rowCount,
        long deadLetterCount,
        @Nullable String sourceTime,
        @Nullable String savedThrough,
        @Nullable Republications republications) {
    public static final String PROPERTY_PREFIX = "epochsink.watermark.";

    private static final CharMatcher HEX_DIGITS =
            CharMatcher.inRange('0', '9').or(CharMatcher.inRange('a', 'f')).precomputed();

    public JobWatermark {
        requireNonNull(jobUuid, "job_uuid is missing");
        requireNonNull(ledger, "ledger is missing");
        checkArgument(digest != null && isDigest(digest), "digest is not a SHA-256: %s", digest);
    }

    public JobWatermark(
            String jobUuid,
            long epoch,
            String digest,
            SnapshotPosition snapshot,
            long firstSequenceNumber,
            String ledger,
            long rowCount,
            long deadLetterCount,
            @Nullable String sourceTime,
            @Nullable String savedThrough) {
        this(
                jobUuid,
                epoch,
                digest,
                snapshot,
                firstSequenceNumber,
                ledger,
                rowCount,
                deadLetterCount,
                sourceTime,
                savedThrough,
                null);
    }

    /** Returns the watermark of a job that starts at {@code snapshot}. */
    public static JobWatermark createInitial(String jobUuid, Snapshot snapshot) {
        return new JobWatermark(
                jobUuid, 0, "", SnapshotPosition.of(snapshot), snapshot.sequenceNumber(), "", 0, 0, null, null);
    }

    /** Throws {@link InvalidJobException} if {@code json} is not a watermark. */
    public static JobWatermark parseJson(String job, String json) {
        return JsonProperties.parseValue(PROPERTY_PREFIX + job, json, JobWatermark.class);
    }

    public String toJson() {
        return JsonProperties.formatValue(this);
    }

    /** Returns empty if the job has no source time, or another client has replaced it with text that is no time. */
    public Optional<Instant> parseSourceTime() {
        return parseTime(sourceTime);
    }

    public Optional<Instant> parseSavedThrough() {
        return parseTime(savedThrough);
    }

    private static Optional<Instant> parseTime(@Nullable String text) {
        try {
            return Optional.ofNullable(text).map(Instant::parse);
        } catch (DateTimeParseException e) {
            return Optional.empty();
        }
    }

    public JobWatermark withTimes(Optional<Instant> newSourceTime, Optional<Instant> newSavedThrough) {
        return new JobWatermark(
                jobUuid,
                epoch,
                digest,
                snapshot,
                firstSequenceNumber,
                ledger,
                rowCount,
                deadLetterCount,
                newSourceTime.map(Instant::toString).orElse(null),
                newSavedThrough.map(Instant::toString).orElse(null),
                republications);
    }

    public JobWatermark withRepublications(SnapshotPosition newSnapshot, Republications newRepublications) {
        return new JobWatermark(
                jobUuid,
                epoch,
                digest,
                newSnapshot,
                firstSequenceNumber,
                ledger,
                rowCount,
                deadLetterCount,
                sourceTime,
                savedThrough,
                newRepublications);
    }

    public ByteString decodeDigest() {
        return ByteString.fromHex(digest);
    }

    /** Returns whether {@code text} is empty or a SHA-256 in hexadecimal. */
    static boolean isDigest(String text) {
        return text.isEmpty() || (text.length() == 64 && HEX_DIGITS.matchesAllOf(text));
    }
}
