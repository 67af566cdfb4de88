package io.epochsink.writer.log;

import io.epochsink.writer.record.RecordLimits;
import io.epochsink.writer.record.RowHeader;
import io.epochsink.writer.staging.RecordEncoding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The only way to extend one slice in a log. It is thread-safe: the log's lock guards its fields. The volatile ones are also read without it, since a rewind can hold it during disk reads. */
public final class SliceAppender {
    private static final byte[] NO_BYTES = {};
    // A source that has stopped confirming the end of a slice may be disconnected, so the slice is no longer idle.
    private static final Duration CAUGHT_UP_VALIDITY = Duration.ofSeconds(10);

    volatile long nextOffset;
    /** The source's fingerprint at {@link #nextOffset}. */
    volatile long fingerprint;

    /** The offset after the last record in the log. Only holes follow it. */
    long recordEndOffset;

    long appendedRecordCount;
    long appendedBytes;

    /** The size of the slice's runs that have unsaved entries. */
    long logBytes;
    /** The size of its other runs. */
    long savedLogBytes;
    /** {@link #nextOffset} at the previous call of {@link WriterLog#spillOldRecords}. */
    long previousCheckOffset;

    @Nullable
    OffsetRun run;

    /** The latest header that the table has accepted in this round. */
    volatile @Nullable RowHeader acceptedHeader;

    private final WriterLog log;
    private final int slice;
    private final LogIdentity identity;
    private final CompletableFuture<Void> firstRead = new CompletableFuture<>();
    private final NavigableMap<Long, CompletableFuture<Boolean>> savedFutures = new TreeMap<>();
    private final EndSamples endSamples = new EndSamples();
    private @Nullable CompletableFuture<Void> writable;
    private volatile long savedOffset;
    private volatile boolean isRevoked;
    private boolean isCaughtUp;
    private long firstCaughtUpNanos;
    private volatile long lastCaughtUpNanos;

    SliceAppender(WriterLog log, LogIdentity identity, int slice, long nextOffset) {
        this.log = log;
        this.identity = identity;
        this.slice = slice;
        this.nextOffset = nextOffset;
    }

    public int getSlice() {
        return slice;
    }

    public long getNextOffset() {
        return nextOffset;
    }

    public long getFingerprint() {
        return fingerprint;
    }

    /** The value gets no log entry: until an epoch has saved it, the source derives it again after a restart. */
    public void replaceFingerprint(long offset, long expectedFingerprint, long offsetFingerprint) {
        synchronized (log) {
            if (offset == nextOffset && fingerprint == expectedFingerprint) {
                fingerprint = offsetFingerprint;
            }
        }
    }

    public long getSavedOffset() {
        return savedOffset;
    }

    /** Returns whether appends are refused permanently. */
    public boolean isClosed() {
        return isRevoked || log.isStopped();
    }

    /** Returns whether the table takes typed rows with {@code header}, which ends at {@code headerEnd} of {@code bytes}. Call it before the append. */
    public boolean tryAcceptRows(RowHeader header, byte[] bytes, int headerEnd) {
        if (header.equals(acceptedHeader)) {
            return true;
        }
        synchronized (log) {
            boolean isAccepted = isClosed()
                    || log.fields.hasAccepted(header)
                    || header.parseNames(bytes, headerEnd)
                            .map(names -> log.fields.tryAccept(header, names))
                            .orElse(false);
            acceptedHeader = isAccepted ? header : null;
            return isAccepted;
        }
    }

    public AppendStatus tryAppend(
            long offset, long endOffset, RecordEncoding encoding, byte[] payload, int start, int length) {
        return tryAppend(offset, endOffset, 0, encoding, payload, start, length);
    }

    public AppendStatus tryAppend(
            long offset,
            long endOffset,
            long endFingerprint,
            RecordEncoding encoding,
            byte[] payload,
            int start,
            int length) {
        synchronized (log) {
            if (isClosed()) {
                return AppendStatus.REVOKED;
            }
            if (offset < nextOffset || endOffset <= offset || length > RecordLimits.MAX_PAYLOAD_BYTES) {
                throw new IllegalArgumentException("Cannot append " + length + " bytes at offset " + offset
                        + " with next offset " + endOffset + " to slice " + slice + ", which continues at offset "
                        + nextOffset);
            }
            isCaughtUp = false;
            return log.tryAddEntry(
                            this,
                            new EntryPosition(offset, endOffset, endFingerprint),
                            encoding,
                            payload,
                            start,
                            length)
                    ? AppendStatus.APPENDED
                    : refuseAppend();
        }
    }

    /** Runs several appends under one acquisition of the log's lock. */
    public <T> T runAppends(Supplier<T> appends) {
        synchronized (log) {
            return appends.get();
        }
    }

    /** Like {@link #tryAppend}, but waits for space. */
    public AppendStatus append(
            long offset, long endOffset, RecordEncoding encoding, byte[] payload, int start, int length)
            throws InterruptedException {
        synchronized (log) {
            AppendStatus status;
            while ((status = tryAppend(offset, endOffset, encoding, payload, start, length)) == AppendStatus.LOG_FULL) {
                log.wait();
            }
            return status;
        }
    }

    /** Records that the slice has no record before {@code endOffset} that was not appended. */
    public AppendStatus tryAdvance(long endOffset) {
        return tryAdvance(endOffset, 0);
    }

    public AppendStatus tryAdvance(long endOffset, long endFingerprint) {
        synchronized (log) {
            if (isClosed()) {
                return AppendStatus.REVOKED;
            }
            return endOffset <= nextOffset
                            || log.tryAddEntry(
                                    this,
                                    new EntryPosition(nextOffset, endOffset, endFingerprint),
                                    null,
                                    NO_BYTES,
                                    0,
                                    0)
                    ? AppendStatus.APPENDED
                    : refuseAppend();
        }
    }

    public void markCaughtUp() {
        synchronized (log) {
            long nowNanos = log.getNanoTime();
            boolean isContinuous = isCaughtUpAt(nowNanos);
            lastCaughtUpNanos = nowNanos;
            if (!isContinuous) {
                isCaughtUp = true;
                firstCaughtUpNanos = lastCaughtUpNanos;
            }
        }
        firstRead.complete(null);
    }

    public void addEndSample(long unixMillis, long endOffset) {
        synchronized (log) {
            // One unread sample does not restart the idle timeout: a source whose slices share offsets samples an
            // end before each advance over a hole.
            if (isCaughtUp && endOffset > nextOffset && endSamples.isLatestEndAfter(nextOffset)) {
                isCaughtUp = false;
            }
            endSamples.addSample(unixMillis, endOffset, log.getNanoTime());
        }
    }

    /** Returns whether the source has recently confirmed the end of the slice, and has appended nothing since. */
    public boolean isCaughtUp() {
        synchronized (log) {
            return isCaughtUpAt(log.getNanoTime());
        }
    }

    private boolean isCaughtUpAt(long nowNanos) {
        return isCaughtUp && nowNanos - lastCaughtUpNanos <= CAUGHT_UP_VALIDITY.toNanos();
    }

    /** Returns the time of the latest {@link #markCaughtUp}. */
    public long getLastCaughtUpNanos() {
        return lastCaughtUpNanos;
    }

    /** Returns a future that completes when the slice is first caught up. */
    public CompletableFuture<Void> whenFirstCaughtUp() {
        return firstRead;
    }

    /** Returns a future that completes when space was freed after the last refused append. */
    public CompletableFuture<Void> whenWritable() {
        synchronized (log) {
            return writable != null ? writable : CompletableFuture.completedFuture(null);
        }
    }

    /** Returns a future of true when the saved offset exceeds {@code offset}, or of false if this is revoked first. */
    public CompletableFuture<Boolean> whenSaved(long offset) {
        synchronized (log) {
            if (offset < savedOffset || isRevoked) {
                return CompletableFuture.completedFuture(offset < savedOffset);
            }
            return savedFutures.computeIfAbsent(offset, key -> new CompletableFuture<>());
        }
    }

    /** Counts the offsets from the saved one to the end of the log or the latest sampled end, whichever is later. */
    public long countUnsavedOffsets() {
        synchronized (log) {
            return Math.max(nextOffset - savedOffset, getCoverage(savedOffset).remainingOffsetCount());
        }
    }

    public SliceCoverage getCoverage(long offset) {
        return endSamples.getCoverage(slice, offset, log.getNanoTime());
    }

    LogIdentity getIdentity() {
        return identity;
    }

    boolean isWaitingForSpace() {
        return writable != null;
    }

    boolean hasUnreadOffsets() {
        return endSamples.isLatestEndAfter(nextOffset);
    }

    boolean isEndSampleOverdue() {
        return endSamples.isSampleOverdue(log.getNanoTime());
    }

    boolean isIdle(Duration timeout) {
        // The source may have been unreachable since the last confirmation, so that time does not count.
        return isCaughtUp() && !hasUnreadOffsets() && lastCaughtUpNanos - firstCaughtUpNanos >= timeout.toNanos();
    }

    /** Continues the idle time of {@code previous} if that had read the same content, up to the same offset. */
    void inheritIdleTime(SliceAppender previous) {
        if (identity.jobUuid().equals(previous.identity.jobUuid())
                && nextOffset == previous.nextOffset
                && fingerprint != 0
                && fingerprint == previous.fingerprint
                && !previous.hasUnreadOffsets()) {
            isCaughtUp = previous.isCaughtUp;
            firstCaughtUpNanos = previous.firstCaughtUpNanos;
            lastCaughtUpNanos = previous.lastCaughtUpNanos;
        }
    }

    void markSaved(long offset) {
        if (offset > savedOffset) {
            savedOffset = offset;
        }
        endSamples.removeSuperseded(savedOffset);
        completeSavedFutures(savedFutures.headMap(savedOffset, false), true);
    }

    void revoke() {
        isRevoked = true;
        completeSavedFutures(savedFutures, false);
        signalWritable();
    }

    void signalWritable() {
        CompletableFuture<Void> future = writable;
        writable = null;
        if (future != null) {
            log.runCallback(() -> future.complete(null));
        }
    }

    private AppendStatus refuseAppend() {
        if (writable == null || writable.isDone()) {
            writable = new CompletableFuture<>();
        }
        return AppendStatus.LOG_FULL;
    }

    private void completeSavedFutures(NavigableMap<Long, CompletableFuture<Boolean>> futures, boolean isSaved) {
        if (!futures.isEmpty()) {
            List<CompletableFuture<Boolean>> completed = new ArrayList<>(futures.values());
            futures.clear();
            log.runCallback(() -> completed.forEach(future -> future.complete(isSaved)));
        }
    }
}
