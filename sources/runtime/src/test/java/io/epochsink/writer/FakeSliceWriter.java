package io.epochsink.writer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.protocol.v1.Slice;
import io.epochsink.writer.staging.RecordEncoding;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Keeps appended records in memory. It is in this package to read the content of a {@link Payload}. */
public final class FakeSliceWriter implements SliceWriter {
    public record Appended(long offset, long nextOffset, RecordEncoding encoding, String text) {}

    private final int index;
    private final Slice slice;
    private final List<Appended> records = new ArrayList<>();
    private final NavigableMap<Instant, Long> endOffsets = new TreeMap<>();
    private long savedOffset;
    private long nextOffset;
    private long fingerprint;
    private int capacity = Integer.MAX_VALUE;
    private CompletableFuture<Void> writable = new CompletableFuture<>();
    private CompletableFuture<Void> nextSave = new CompletableFuture<>();
    private int refusalCount;
    private int maxBatchRecordCount;
    private int caughtUpCount;
    private boolean isRevoked;

    public FakeSliceWriter(int index, Slice slice, long nextOffset) {
        this.index = index;
        this.slice = slice;
        this.nextOffset = nextOffset;
        this.savedOffset = nextOffset;
        this.fingerprint = nextOffset == slice.getStartOffset() ? slice.getStartFingerprint() : 0;
    }

    /** Revokes this slice writer, and returns that of the next owner, which continues at its offset and fingerprint. */
    public FakeSliceWriter createSuccessor() {
        return createSuccessor(slice);
    }

    synchronized FakeSliceWriter createSuccessor(Slice nextSlice) {
        revoke();
        FakeSliceWriter successor = new FakeSliceWriter(index, nextSlice, nextOffset);
        successor.fingerprint = fingerprint;
        return successor;
    }

    /** Like {@link #createSuccessor}, for a writer that has the appended records in its log, unsaved. */
    public synchronized FakeSliceWriter createUnsavedSuccessor() {
        FakeSliceWriter successor = createSuccessor();
        successor.savedOffset = savedOffset;
        return successor;
    }

    /** Returns the first end offset that was sampled after {@code time}. */
    public synchronized Optional<Long> findEndOffsetAfter(Instant time) {
        return Optional.ofNullable(endOffsets.higherEntry(time)).map(Map.Entry::getValue);
    }

    /** Refuses appends while {@code recordCount} records are held. */
    public synchronized void setCapacity(int recordCount) {
        capacity = recordCount;
        writable.complete(null);
        writable = new CompletableFuture<>();
    }

    /** Marks everything that was appended as saved. */
    public void saveRecords() {
        CompletableFuture<Void> completed;
        synchronized (this) {
            savedOffset = nextOffset;
            completed = nextSave;
            nextSave = new CompletableFuture<>();
        }
        completed.complete(null);
    }

    public synchronized void revoke() {
        isRevoked = true;
    }

    public synchronized List<Appended> getRecords() {
        return List.copyOf(records);
    }

    public List<String> getTexts() {
        return getRecords().stream().map(Appended::text).toList();
    }

    public synchronized int getRefusalCount() {
        return refusalCount;
    }

    public synchronized int getMaxBatchRecordCount() {
        return maxBatchRecordCount;
    }

    @Override
    public synchronized AppendResult tryAppend(RecordBatch batch) {
        maxBatchRecordCount = Math.max(maxBatchRecordCount, batch.getRecordCount());
        return SliceWriter.super.tryAppend(batch);
    }

    public synchronized int getCaughtUpCount() {
        return caughtUpCount;
    }

    @Override
    public int getSlice() {
        return index;
    }

    @Override
    public String getName() {
        return slice.getName();
    }

    @Override
    public String getIdentity() {
        return slice.getIdentity();
    }

    @Override
    public synchronized long getNextOffset() {
        return nextOffset;
    }

    @Override
    public synchronized long getFingerprint() {
        return fingerprint;
    }

    @Override
    public synchronized void setFingerprintIfAbsent(long offset, long offsetFingerprint) {
        replaceFingerprint(offset, 0, offsetFingerprint);
    }

    @Override
    public synchronized void replaceFingerprint(long offset, long expectedFingerprint, long offsetFingerprint) {
        if (offset == nextOffset && fingerprint == expectedFingerprint) {
            fingerprint = offsetFingerprint;
        }
    }

    @Override
    public synchronized boolean isRevoked() {
        return isRevoked;
    }

    @Override
    public synchronized AppendResult tryAppend(long offset, long next, long nextFingerprint, Payload payload) {
        if (offset < nextOffset || next <= offset) {
            throw new IllegalArgumentException("Cannot append [" + offset + ", " + next + ") at " + nextOffset);
        }
        if (isRevoked) {
            return AppendResult.REVOKED;
        }
        if (records.size() >= capacity) {
            refusalCount++;
            return AppendResult.LOG_FULL;
        }
        String text = new String(payload.bytes, payload.start, payload.length, UTF_8);
        records.add(new Appended(offset, next, payload.encoding, text));
        return tryAdvance(next, nextFingerprint);
    }

    @Override
    public synchronized AppendResult tryAdvance(long next, long nextFingerprint) {
        if (isRevoked) {
            return AppendResult.REVOKED;
        }
        if (next > nextOffset) {
            nextOffset = next;
            fingerprint = nextFingerprint;
        }
        return AppendResult.APPENDED;
    }

    @Override
    public synchronized boolean isCaughtUp() {
        return caughtUpCount > 0;
    }

    @Override
    public synchronized void markCaughtUp() {
        caughtUpCount++;
    }

    @Override
    public synchronized CompletableFuture<Void> whenWritable() {
        return records.size() < capacity ? CompletableFuture.completedFuture(null) : writable;
    }

    @Override
    public boolean append(long offset, long next, Payload payload) {
        throw new AssertionError("A source must not block a shared thread on one slice");
    }

    @Override
    public synchronized long getSavedOffset() {
        return savedOffset;
    }

    @Override
    public synchronized void markEndOffset(Instant time, long endOffset) {
        endOffsets.put(time, endOffset);
    }

    @Override
    public synchronized CompletableFuture<Void> whenSaved(long offset) {
        return offset < savedOffset
                ? CompletableFuture.completedFuture(null)
                : nextSave.thenCompose(unused -> whenSaved(offset));
    }
}
