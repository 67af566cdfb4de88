package io.epochsink.table.api;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Checkpoint;

/**
 * The last epoch of a job that was committed to a table.
 *
 * @param ledgerLocation where the epoch's offsets are; empty at epoch 0
 * @param lastEpochOnMain {@code epoch} if {@code main} descends from the snapshot that added it. After a rollback,
 *     the last epoch that {@code main} is known to hold, which is lower.
 * @param deadLetterCount the dead letters of all epochs up to this one
 * @param mayHaveEpochsOnMain false only if {@code main} is proven to have none of the job's epochs, also after that was accepted
 * @param lastEpochBeforeLoss the first epoch on {@code main} whose successor is proven to be absent from it, or 0
 */
public record Watermark(
        String jobUuid,
        long epoch,
        ByteString digest,
        String ledgerLocation,
        long lastEpochOnMain,
        long deadLetterCount,
        boolean mayHaveEpochsOnMain,
        long lastEpochBeforeLoss) {
    /** Creates a watermark whose {@code lastEpochOnMain} is exact. */
    public Watermark(
            String jobUuid,
            long epoch,
            ByteString digest,
            String ledgerLocation,
            long lastEpochOnMain,
            long deadLetterCount) {
        this(jobUuid, epoch, digest, ledgerLocation, lastEpochOnMain, deadLetterCount, lastEpochOnMain > 0, 0);
    }

    public boolean matches(Checkpoint checkpoint) {
        return epoch == checkpoint.getEpoch() && digest.equals(checkpoint.getDigest());
    }

    public boolean isRolledBack() {
        return lastEpochOnMain < epoch;
    }
}
