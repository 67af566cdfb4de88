package io.epochsink.writer.log;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.WriterAssignment;
import io.epochsink.writer.staging.RecordEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One writer's log. It is in the process's shared memory until a {@link LogSpiller} moves it to the disk. It is thread-safe;
 * its monitor is the log's lock. No I/O is done under it, except for a segment that is spilled during a rewind.
 */
public final class WriterLog {
    public static final int MAX_JOB_UUID_BYTES = 64;

    private static final Logger LOG = LoggerFactory.getLogger(WriterLog.class);

    final LogDisk disk;
    final SegmentStore store;
    final LoggedFields fields;
    final LogFiles files;
    final LogSpiller spiller;

    private final String writerName;
    private final LogCapacity capacity;
    private final LongSupplier nanoClock;
    private final Executor callbackExecutor;
    private final NavigableMap<Integer, SliceAppender> appenders = new TreeMap<>();
    private final RevokedRecords revokedRecords = new RevokedRecords();
    private volatile boolean isStopped;
    /** Refuses appends as a full log does, while {@link #discardRecords} deletes files. */
    private boolean isDiscarding;

    private boolean hasOldRecords;
    /** Not every release of memory is signalled, so each save and check lets the sources retry. */
    private boolean isWaitingForSharedMemory;

    private long appendedRecordCount;
    private long appendedBytes;
    private long fullCount;

    /**
     * Creates a log without touching the disk. {@link #recover} is the first call.
     *
     * @param callbackExecutor completes the appenders' futures; it must not run a task on the calling thread
     */
    public WriterLog(
            String writerName,
            LogDisk disk,
            long maxBytes,
            LogSpiller spiller,
            LongSupplier nanoClock,
            Executor callbackExecutor) {
        this.writerName = writerName;
        this.disk = disk;
        this.capacity = new LogCapacity(maxBytes);
        this.nanoClock = nanoClock;
        this.callbackExecutor = callbackExecutor;
        this.spiller = spiller;
        store = new SegmentStore(writerName, this, capacity.getSegmentBytes(), maxBytes / 8);
        fields = new LoggedFields(disk);
        files = new LogFiles(writerName, this, disk, spiller);
    }

    /** Loads what is readable of an earlier process's log. */
    public void recover() {
        store.recoverSegments();
        boolean hasFieldNames = fields.tryRecover();
        synchronized (this) {
            if (!hasFieldNames) {
                deleteRecordsAndFieldNames();
            }
            store.updateDiskUse();
        }
        spiller.addLog(this);
    }

    /**
     * Follows each assigned slice through the log from its resume offset, and deletes the segments that add nothing. An
     * appender is kept only if it continues exactly where that replay ends. Cutters of earlier rewinds become invalid.
     */
    public Rewind rewind(Align align, WriterAssignment assignment) {
        int[] slices =
                assignment.getSlicesList().stream().mapToInt(Integer::intValue).toArray();
        SliceOffsets resumeOffsets = new SliceOffsets(
                slices,
                assignment.getResumeOffsetsList().stream()
                        .mapToLong(Long::longValue)
                        .toArray(),
                getResumeFingerprints(assignment));
        List<Segment> spilled;
        synchronized (this) {
            store.sealActiveSegment();
            spilled = store.getSegments().stream()
                    .filter(segment -> segment.hasFile)
                    .toList();
        }
        // These checks can read the disk. A sealed segment does not change, so they need no lock.
        Map<Segment, Boolean> resumeChecks = new HashMap<>();
        spilled.forEach(segment -> resumeChecks.put(segment, ResumeCheck.matchesSegment(disk, segment, resumeOffsets)));
        return rewindTo(align, slices, resumeOffsets, resumeChecks);
    }

    private synchronized Rewind rewindTo(
            Align align, int[] slices, SliceOffsets resumeOffsets, Map<Segment, Boolean> resumeChecks) {
        LogIdentity identity = LogIdentity.of(align);
        store.switchIdentity(identity);

        boolean keepsFieldIds = fields.switchLayout(align);
        appenders.values().forEach(appender -> appender.acceptedHeader = null);
        if (!keepsFieldIds) {
            LOG.info("{} reads its source again, because a field id in its log now means another column", writerName);
            deleteRecordsAndFieldNames();
        }
        Map<LogIdentity, Boolean> compatibility = new HashMap<>(Map.of(identity, true));
        SliceOffsets endOffsets = resumeOffsets.copy();
        store.deleteSegments(segment -> !isCompatible(segment.header.identity(), align, compatibility));
        if (!store.getSegments().stream()
                .allMatch(segment -> resumeChecks.computeIfAbsent(
                        segment, key -> ResumeCheck.matchesSegment(disk, key, resumeOffsets)))) {
            LOG.info("{} reads its source again, because its log lacks the fingerprint of a saved offset", writerName);
            store.deleteSegments(segment -> true);
        }
        store.deleteSegments(segment -> !followRuns(segment, endOffsets));

        NavigableMap<Integer, SliceAppender> previous = new TreeMap<>(appenders);
        List<SliceAppender> created = new ArrayList<>();
        appenders.clear();
        for (int index = 0; index < slices.length; index++) {
            SliceAppender appender = previous.get(slices[index]);
            // After a restore of the table, records that an appender counts as saved are not.
            if (appender != null
                    && (!keepsFieldIds
                            || appender.getSavedOffset() > resumeOffsets.getOffset(index)
                            || !isCompatible(appender.getIdentity(), align, compatibility))) {
                appender = null;
            }
            if (appender != null) {
                appender.markSaved(resumeOffsets.getOffset(index));
            }
            long fingerprint = endOffsets.getFingerprint(index);
            if (appender != null
                    && appender.fingerprint != 0
                    && fingerprint != 0
                    && appender.fingerprint != fingerprint) {
                appender = null;
            }
            if (appender != null && appender.nextOffset == endOffsets.getOffset(index)) {
                previous.remove(slices[index]);
            } else {
                appender = new SliceAppender(this, identity, slices[index], endOffsets.getOffset(index));
                appender.fingerprint = endOffsets.getFingerprint(index);
                appender.recordEndOffset = appender.nextOffset;
                appender.markSaved(resumeOffsets.getOffset(index));
                Optional.ofNullable(previous.get(slices[index])).ifPresent(appender::inheritIdleTime);
                created.add(appender);
            }
            appenders.put(slices[index], appender);
        }
        previous.values().forEach(this::revokeAppender);
        signalFreedSpace();

        List<SliceAppender> assigned = List.copyOf(appenders.values());
        EpochCutter cutter = new EpochCutter(this, assigned, resumeOffsets);
        return new Rewind(assigned, List.copyOf(created), List.copyOf(previous.values()), cutter);
    }

    /** Advances the saved offsets, and deletes the segments that no epoch after {@code epoch} needs. */
    public synchronized void markSaved(LogEpoch epoch) {
        ReplayPoint end = epoch.end;
        for (int index = 0; index < epoch.appenders.size(); index++) {
            SliceAppender appender = epoch.appenders.get(index);
            long savedOffset = end.offsets().getOffset(index);
            checkState(
                    savedOffset <= appender.nextOffset,
                    "Offset %s is saved, but the log ends at offset %s",
                    savedOffset,
                    appender.nextOffset);
            appender.markSaved(savedOffset);
        }
        store.deleteSegments(segment -> segment.runs.stream().noneMatch(end.offsets()::needsRun));
        signalFreedSpace();
    }

    /** Revokes and returns all appenders. The records stay, for a later rewind. */
    public synchronized List<SliceAppender> revokeAppenders() {
        List<SliceAppender> revoked = List.copyOf(appenders.values());
        revoked.forEach(this::revokeAppender);
        appenders.clear();
        store.sealActiveSegment();
        notifyAll();
        return revoked;
    }

    /**
     * Deletes all records, and then revokes and returns all appenders. A source takes the revocation as proof that no restart
     * replays the records, so it follows the deletion of their files. See journal/bug-discarded-log-replayed.md.
     */
    public List<SliceAppender> discardRecords() {
        synchronized (this) {
            isDiscarding = true;
            store.sealActiveSegment();
            store.deleteSegments(segment -> true);
        }
        List<SliceAppender> revoked;
        try {
            files.writeFrames(0);
        } finally {
            synchronized (this) {
                isDiscarding = false;
                revoked = revokeAppenders();
            }
        }
        return revoked;
    }

    /** Refuses all further appends, and returns a future of whether all records are known to be saved. */
    public synchronized CompletableFuture<Boolean> stopAppends() {
        isStopped = true;
        signalFreedSpace();
        List<CompletableFuture<Boolean>> futures = appenders.values().stream()
                .map(appender -> appender.whenSaved(appender.nextOffset - 1))
                .toList();
        boolean coversRevokedRecords = revokedRecords.areCoveredBy(appenders);
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(ignored -> coversRevokedRecords && futures.stream().allMatch(CompletableFuture::join));
    }

    /** Writes and syncs all appended records on the calling thread. No commit needs this: it only saves a re-read. */
    public void sync() {
        files.writeFrames(getMemoryBytes());
        files.syncFiles();
    }

    /**
     * Leaves the unsaved records on the disk, and releases the memory and the files. The appenders must be revoked. A log
     * that has never needed the disk does not wait for it.
     */
    public CompletableFuture<Void> close() {
        spiller.removeLog(this);
        return files.close();
    }

    /** Returns whether the log is not recovered yet, or has segments with files. It does not block. */
    public boolean mayReadDisk() {
        return store.mayReadDisk();
    }

    /** Returns whether the log needs the disk, and its latest write has failed. It does not block. */
    public boolean isDiskFailing() {
        return files.isDiskFailing();
    }

    public synchronized LogStatistics getStatistics() {
        return new LogStatistics(
                appenders.size(),
                store.getTotalBytes(),
                capacity.maxBytes(),
                appendedRecordCount,
                appendedBytes,
                fullCount);
    }

    /** Adds a record, or a hole if {@code encoding} is null, if there is space. The caller holds the lock. */
    boolean tryAddEntry(
            SliceAppender appender,
            EntryPosition position,
            @Nullable RecordEncoding encoding,
            byte[] payload,
            int start,
            int length) {
        checkArgument(
                position.endFingerprint() >= 0, "Cannot append the negative fingerprint %s", position.endFingerprint());
        if (isDiscarding) {
            return false;
        }
        boolean hasSharedMemory = spiller.hasSpace(this, appender.logBytes, appenders.size(), length);
        isWaitingForSharedMemory |= !hasSharedMemory;
        if (!hasSharedMemory || !capacity.hasSpace(store, appender, appenders.size(), length)) {
            fullCount++;
            return false;
        }
        store.addEntry(appender, position, encoding, payload, start, length);
        appendedRecordCount += encoding == null ? 0 : 1;
        appendedBytes += length;
        if (encoding != null) {
            appender.appendedRecordCount++;
            appender.recordEndOffset = position.endOffset();
        }
        appender.appendedBytes += length;
        return true;
    }

    /** Starts a spill if a record from before the previous call is still unsaved, or if no round can save the records. */
    synchronized void spillOldRecords() {
        // No round frees the memory of a log without slices, and the source can replay its records.
        if (appenders.isEmpty() && hasOldRecords && files.isBehind() && spiller.isHalfFull()) {
            store.deleteSegments(segment -> segment.getMemoryBytes() > 0);
        }
        hasOldRecords = appenders.isEmpty() && store.getMemoryBytes() > 0;
        for (SliceAppender appender : appenders.values()) {
            hasOldRecords |= appender.getSavedOffset() < appender.previousCheckOffset;
            appender.previousCheckOffset = appender.nextOffset;
        }
        if (hasOldRecords) {
            files.startSpill();
        } else {
            files.clearFailure();
        }
        signalFreedMemory();
    }

    /** Returns the result of the latest {@link #spillOldRecords}. The caller holds the lock. */
    boolean hasOldRecords() {
        return hasOldRecords;
    }

    synchronized long getMemoryBytes() {
        return store.getMemoryBytes();
    }

    synchronized void signalFreedMemory() {
        if (isWaitingForSharedMemory) {
            signalFreedSpace();
        }
    }

    boolean isStopped() {
        return isStopped;
    }

    long getNanoTime() {
        return nanoClock.getAsLong();
    }

    void runCallback(Runnable callback) {
        callbackExecutor.execute(callback);
    }

    private void deleteRecordsAndFieldNames() {
        store.deleteSegments(segment -> true);
        fields.clearNames();
        files.deleteFile(LoggedFields.FILE_NAME);
    }

    private void revokeAppender(SliceAppender appender) {
        appender.revoke();
        revokedRecords.addAppender(appender);
    }

    private static long[] getResumeFingerprints(WriterAssignment assignment) {
        return Arrays.copyOf(Longs.toArray(assignment.getResumeFingerprintsList()), assignment.getSlicesCount());
    }

    private static boolean isCompatible(LogIdentity identity, Align align, Map<LogIdentity, Boolean> cache) {
        return cache.computeIfAbsent(identity, key -> key.isPrefixOf(align));
    }

    private static boolean followRuns(Segment segment, SliceOffsets offsets) {
        boolean hasMoved = false;
        for (OffsetRun run : segment.runs) {
            run.isReplayed = offsets.followRun(run);
            hasMoved |= run.isReplayed;
        }
        return hasMoved;
    }

    private void signalFreedSpace() {
        isWaitingForSharedMemory = false;
        for (SliceAppender appender : appenders.values()) {
            appender.logBytes = 0;
            appender.savedLogBytes = 0;
            appender.signalWritable();
        }
        for (Segment segment : store.getSegments()) {
            for (OffsetRun run : segment.runs) {
                SliceAppender appender = appenders.get(run.slice);

                if (appender != null && run.isReplayed && run.endOffset > appender.getSavedOffset()) {
                    appender.logBytes += run.byteCount;
                } else if (appender != null) {
                    appender.savedLogBytes += run.byteCount;
                }
            }
        }
        notifyAll();
    }
}
