package io.epochsink.writer;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/**
 * Appends the records of one slice, in increasing offset order, starting at {@link #getNextOffset}.
 *
 * <p>A slice writer stays valid through rounds in which its writer keeps the slice. It is revoked permanently when the
 * slice moves, or must be read again from another offset; a new assignment then holds a new slice writer. A reader
 * that has not yet noticed can therefore do no harm.
 *
 * <p>All methods are thread-safe. Futures complete on the client's callback thread.
 */
public interface SliceWriter {
    /** Returns the slice's index in the job. */
    int getSlice();

    /** Returns the name given to {@link Writer#addSlices}, or the decimal index if the slice count is fixed. */
    String getName();

    /** Returns the identity given to {@link Writer#addSlices}, or the empty string if the slice count is fixed. */
    String getIdentity();

    /**
     * Returns the offset from which the source must be read. Every record before it is saved or in the writer's log.
     */
    long getNextOffset();

    /**
     * Returns the fingerprint with which the slice reached {@link #getNextOffset}, in this process or in any earlier
     * owner; 0 if none was given. A reader compares it with its source before it continues.
     */
    long getFingerprint();

    /**
     * Makes the next epoch save {@code fingerprint} with {@code offset}, such as a start offset. It has no effect unless
     * {@code offset} is {@link #getNextOffset} and {@link #getFingerprint} is 0.
     */
    void setFingerprintIfAbsent(long offset, long fingerprint);

    /**
     * Like {@link #setFingerprintIfAbsent}, if {@link #getFingerprint} is {@code expectedFingerprint}. The library's slice
     * writers support it.
     */
    default void replaceFingerprint(long offset, long expectedFingerprint, long fingerprint) {
        throw new UnsupportedOperationException(getClass().getName() + " does not implement replaceFingerprint");
    }

    /** Returns the offset before which every record is known to be saved. */
    long getSavedOffset();

    /** Returns whether this slice writer has stopped accepting records. */
    boolean isRevoked();

    /**
     * Appends a record without waiting for log space. Offsets from {@link #getNextOffset} to {@code offset} are a hole.
     *
     * @param nextOffset the offset at which reading continues after this record, such as the end of a line
     * @throws IllegalArgumentException unless {@code getNextOffset() <= offset < nextOffset}, or if a typed row was
     *     encoded for another table
     */
    default AppendResult tryAppend(long offset, long nextOffset, Payload payload) {
        return tryAppend(offset, nextOffset, 0, payload);
    }

    /**
     * Like {@link #tryAppend(long, long, Payload)}, and saves {@code fingerprint} with {@code nextOffset}.
     *
     * @param fingerprint a positive value that identifies the source's content before {@code nextOffset}, such as a
     *     checksum or a leader epoch; 0 if there is none
     */
    AppendResult tryAppend(long offset, long nextOffset, long fingerprint, Payload payload);

    /** Like {@link #tryAppend(long, long, Payload)}, with {@code offset + 1} as the next offset. */
    default AppendResult tryAppend(long offset, Payload payload) {
        return tryAppend(offset, offset + 1, payload);
    }

    /**
     * Appends the remaining records of {@code batch}, in order, until one finds no space. {@link
     * RecordBatch#getAppendedCount} then says how many are appended, also after an exception.
     *
     * @return {@link AppendResult#APPENDED} if none remains; otherwise the result for the first that remains
     * @throws IllegalArgumentException as {@link #tryAppend(long, long, Payload)} does
     */
    default AppendResult tryAppend(RecordBatch batch) {
        for (; batch.hasRemaining(); batch.appendedCount++) {
            int index = batch.appendedCount;
            AppendResult result = tryAppend(
                    batch.offsets[index], batch.nextOffsets[index], batch.fingerprints[index], batch.payloads[index]);
            if (result != AppendResult.APPENDED) {
                return result;
            }
        }
        return AppendResult.APPENDED;
    }

    /**
     * Appends a record, and blocks while the log is full. It must not be called from a listener.
     *
     * @return false if this slice writer is revoked, in which case nothing was appended
     */
    boolean append(long offset, long nextOffset, Payload payload) throws InterruptedException;

    /** Like {@link #append(long, long, Payload)}, with {@code offset + 1} as the next offset. */
    default boolean append(long offset, Payload payload) throws InterruptedException {
        return append(offset, offset + 1, payload);
    }

    /**
     * States that the source has no record from {@link #getNextOffset} to {@code nextOffset}, so that the saved offset
     * passes a trailing hole. It does not wait for log space, and has no effect if {@code nextOffset} is not higher.
     */
    default AppendResult tryAdvance(long nextOffset) {
        return tryAdvance(nextOffset, 0);
    }

    /** Like {@link #tryAdvance(long)}, and saves {@code fingerprint} with {@code nextOffset}. */
    AppendResult tryAdvance(long nextOffset, long fingerprint);

    /**
     * Like {@link #tryAdvance}, but blocks while the log is full. It must not be called from a listener.
     *
     * @return false if this slice writer is revoked
     */
    default boolean advance(long nextOffset) throws InterruptedException {
        AppendResult result;
        while ((result = tryAdvance(nextOffset)) == AppendResult.LOG_FULL) {
            CountDownLatch writable = new CountDownLatch(1);
            var unused = whenWritable().whenComplete((ignored, error) -> writable.countDown());
            writable.await();
        }
        return result == AppendResult.APPENDED;
    }

    /**
     * States that everything that the source now has for this slice was appended. Call it after each read that reaches
     * the end of the source, and at least every 5 seconds while the slice has no new records.
     *
     * <p>The source-time watermark ignores a slice that has been caught up, without an append, for the job's idle
     * timeout, measured from one call to another. A gap of over 10 seconds between calls restarts that timeout. The
     * first call also lets the first epoch after a round close without further delay.
     */
    void markCaughtUp();

    /**
     * States that every record that had reached this slice of the source by {@code time} is before {@code endOffset}.
     * Read the clock first, and then the source's end. Call it before the first append, and then every few seconds, also
     * while the log is full.
     *
     * <p>Once every slice is saved up to such an offset, the earliest of their times is the job's saved-through time,
     * which the source time never exceeds. A job whose application never calls this has no saved-through time.
     */
    void markEndOffset(Instant time, long endOffset);

    /** Returns whether {@link #markCaughtUp} was called in the last 10 seconds, and after the last append. */
    boolean isCaughtUp();

    /** Returns a future that completes when an append is worth repeating: space was freed, or this was revoked. */
    CompletableFuture<Void> whenWritable();

    /**
     * Returns a future that completes when every record up to and including {@code offset} is saved. It fails with
     * {@link SliceRevokedException} if this slice writer is revoked first.
     */
    CompletableFuture<Void> whenSaved(long offset);
}
