package io.epochsink.writer;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.writer.log.AppendStatus;
import io.epochsink.writer.log.SliceAppender;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** The public view of a slice's appender. */
final class DefaultSliceWriter implements SliceWriter {
    private final SliceAppender appender;
    private final String name;
    private final String identity;

    DefaultSliceWriter(SliceAppender appender, String name, String identity) {
        this.appender = appender;
        this.name = name;
        this.identity = identity;
    }

    boolean isViewOf(SliceAppender other) {
        return appender == other;
    }

    @Override
    public int getSlice() {
        return appender.getSlice();
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public String getIdentity() {
        return identity;
    }

    @Override
    public long getNextOffset() {
        return appender.getNextOffset();
    }

    @Override
    public long getFingerprint() {
        return appender.getFingerprint();
    }

    @Override
    public long getSavedOffset() {
        return appender.getSavedOffset();
    }

    @Override
    public boolean isRevoked() {
        return appender.isClosed();
    }

    @Override
    public AppendResult tryAppend(long offset, long nextOffset, long fingerprint, Payload payload) {
        checkTable(payload);
        return toResult(appender.tryAppend(
                offset, nextOffset, fingerprint, payload.encoding, payload.bytes, payload.start, payload.length));
    }

    @Override
    public AppendResult tryAppend(RecordBatch batch) {
        return appender.runAppends(() -> SliceWriter.super.tryAppend(batch));
    }

    @Override
    public boolean append(long offset, long nextOffset, Payload payload) throws InterruptedException {
        checkTable(payload);
        return appender.append(offset, nextOffset, payload.encoding, payload.bytes, payload.start, payload.length)
                == AppendStatus.APPENDED;
    }

    @Override
    public AppendResult tryAdvance(long nextOffset, long fingerprint) {
        return toResult(appender.tryAdvance(nextOffset, fingerprint));
    }

    @Override
    public void setFingerprintIfAbsent(long offset, long fingerprint) {
        replaceFingerprint(offset, 0, fingerprint);
    }

    @Override
    public void replaceFingerprint(long offset, long expectedFingerprint, long fingerprint) {
        checkArgument(fingerprint >= 0, "fingerprint of slice %s must not be negative, but is %s", name, fingerprint);
        appender.replaceFingerprint(offset, expectedFingerprint, fingerprint);
    }

    @Override
    public boolean isCaughtUp() {
        return appender.isCaughtUp();
    }

    @Override
    public void markCaughtUp() {
        appender.markCaughtUp();
    }

    @Override
    public void markEndOffset(Instant time, long endOffset) {
        checkArgument(endOffset >= 0, "endOffset of slice %s must not be negative, but is %s", name, endOffset);
        appender.addEndSample(time.toEpochMilli(), endOffset);
    }

    @Override
    public CompletableFuture<Void> whenWritable() {
        return appender.whenWritable();
    }

    @Override
    public CompletableFuture<Void> whenSaved(long offset) {
        return appender.whenSaved(offset)
                .thenCompose(isSaved -> isSaved
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(new SliceRevokedException(getSlice(), getSavedOffset())));
    }

    @Override
    public String toString() {
        return "SliceWriter[" + name + "]";
    }

    private void checkTable(Payload payload) {
        checkArgument(
                payload.rowHeader == null
                        || appender.tryAcceptRows(payload.rowHeader, payload.bytes, payload.start)
                        || isRevoked(),
                "Cannot append to slice %s: the row was encoded for another table, or before a restore of this one; create a RowEncoder from the layout of the current assignment",
                name);
    }

    private static AppendResult toResult(AppendStatus status) {
        return switch (status) {
            case APPENDED -> AppendResult.APPENDED;
            case LOG_FULL -> AppendResult.LOG_FULL;
            case REVOKED -> AppendResult.REVOKED;
        };
    }
}
