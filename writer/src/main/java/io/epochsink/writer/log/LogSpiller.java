package io.epochsink.writer.log;

import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Divides one memory budget among the logs of a process, and decides when they are written to the disk: after {@link
 * #CHECK_INTERVAL} without a save, or when the budget is nearly used. It is thread-safe, and never takes a log's lock
 * while it holds its own. See journal/memory-first-log.md.
 */
public final class LogSpiller {
    /** A record that is saved within this time is not written for its age. Any other is written within twice this time. */
    public static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

    /** One each for {@link #checkLogs}, for writes and for syncs, so that a hung write or sync blocks no other of them. */
    public static final int THREAD_COUNT = 3;

    private record LogSize(WriterLog log, long memoryBytes) {}

    final LogMemory memory;
    final Executor writeExecutor;
    final Executor syncExecutor;

    /** A log that waits for the disk is refused from here on, so that it leaves memory to those whose records are saved. */
    private final long blockedLimitBytes;

    private final long spillEndBytes;
    private final long spillStartBytes;

    /** The memory above this is divided equally among the logs, and among the slices of each. */
    private final long sharedLimitBytes;

    private final Set<WriterLog> logs = new LinkedHashSet<>();
    private final Set<WriterLog> waitingLogs = new LinkedHashSet<>();
    private volatile int logCount;
    private volatile boolean hasWaitingLogs;

    /** It stays set after a spill that has not freed enough, until the next check. */
    private final AtomicBoolean isSpillRequested = new AtomicBoolean();

    private volatile boolean hasSpillFailed;
    private volatile boolean isStopped;

    /** {@code diskExecutor} needs {@link #THREAD_COUNT} threads, and must not run a task on the calling thread. */
    public LogSpiller(long maxMemoryBytes, Executor diskExecutor) {
        this(new LogMemory(maxMemoryBytes), diskExecutor);
    }

    LogSpiller(LogMemory memory, Executor diskExecutor) {
        this.memory = memory;
        long maxMemoryBytes = memory.getMaxBytes();
        writeExecutor = MoreExecutors.newSequentialExecutor(diskExecutor);
        syncExecutor = MoreExecutors.newSequentialExecutor(diskExecutor);
        blockedLimitBytes = maxMemoryBytes / 2;
        spillEndBytes = maxMemoryBytes / 16 * 11;
        spillStartBytes = maxMemoryBytes / 4 * 3;
        sharedLimitBytes = maxMemoryBytes / 8 * 7;
    }

    /** Starts to spill and sync the logs that have old records. It is called once in each {@link #CHECK_INTERVAL}. */
    public void checkLogs() {
        listLogs().forEach(WriterLog::spillOldRecords);
        memory.trimFreePages();
        if (hasSpillFailed) {
            hasSpillFailed = false;
            isSpillRequested.set(false);
        }
    }

    /** Starts no further write or deletion, because another client may get the data directory. */
    public void stopWrites() {
        isStopped = true;
    }

    boolean isHalfFull() {
        return memory.getUsedBytes() >= blockedLimitBytes;
    }

    boolean isStopped() {
        return isStopped;
    }

    synchronized void addLog(WriterLog log) {
        logs.add(log);
        logCount = logs.size();
    }

    synchronized void removeLog(WriterLog log) {
        logs.remove(log);
        waitingLogs.remove(log);
        logCount = logs.size();
    }

    /** Returns whether the memory has space for a record, and starts a spill if it is nearly full. The caller holds the log's lock. */
    boolean hasSpace(WriterLog log, long sliceBytes, int sliceCount, int payloadLength) {
        long usedBytes = memory.getUsedBytes();
        // A record that is larger than the budget is admitted here.
        if (usedBytes < blockedLimitBytes) {
            return true;
        }
        long newUsedBytes = usedBytes + payloadLength;
        boolean isBlocked = log.files.isBehind();
        long shareBytes = (memory.getMaxBytes() - sharedLimitBytes) / 2 / Math.max(1, logCount) / sliceCount;
        // A log whose records are being saved keeps its share even if its own spill has failed.
        long shareLimitBytes = isBlocked && log.hasOldRecords() ? spillStartBytes : memory.getMaxBytes();
        boolean hasSpace = (!isBlocked && newUsedBytes <= sharedLimitBytes)
                || (sliceBytes <= shareBytes && newUsedBytes <= shareLimitBytes);
        // This precedes the request, so that the end of any spill finds the log.
        if (!hasSpace && !isBlocked) {
            addWaitingLog(log);
        }
        if (newUsedBytes > spillStartBytes) {
            requestSpill(payloadLength);
        }
        return hasSpace;
    }

    /** Lets the logs that were refused retry, if enough memory is free. */
    void signalFreedMemory() {
        if (!hasWaitingLogs || memory.getUsedBytes() > spillStartBytes) {
            return;
        }
        List<WriterLog> signalled;
        synchronized (this) {
            signalled = List.copyOf(waitingLogs);
            waitingLogs.clear();
            hasWaitingLogs = false;
        }
        // The caller can hold the lock of another log.
        signalled.forEach(log -> log.runCallback(log::signalFreedMemory));
    }

    private synchronized void addWaitingLog(WriterLog log) {
        waitingLogs.add(log);
        hasWaitingLogs = true;
    }

    private void requestSpill(int payloadLength) {
        if (!isStopped && !isSpillRequested.get() && !isSpillRequested.getAndSet(true)) {
            writeExecutor.execute(() -> spillLargestLogs(payloadLength));
        }
    }

    private void spillLargestLogs(int payloadLength) {
        long targetBytes = Math.max(0, spillEndBytes - payloadLength);
        List<LogSize> sizes = new ArrayList<>();
        listLogs().forEach(log -> sizes.add(new LogSize(log, log.getMemoryBytes())));
        sizes.sort(Comparator.comparingLong(LogSize::memoryBytes).reversed());
        boolean isDiskFailing = false;
        for (LogSize size : sizes) {
            long excessBytes = memory.getUsedBytes() - targetBytes;
            // The logs share a disk, so after one failure further writes would only cause backpressure on healthy logs.
            if (excessBytes > 0 && size.memoryBytes() > 0 && !isDiskFailing) {
                isDiskFailing = size.log().isDiskFailing() || !size.log().files.writeFrames(excessBytes);
            }
        }
        if (isDiskFailing && memory.getUsedBytes() > targetBytes) {
            hasSpillFailed = true;
        } else {
            isSpillRequested.set(false);
            // Sources can have refilled the memory during the spill, and are then waiting for another.
            if (memory.getUsedBytes() > spillStartBytes) {
                requestSpill(0);
            }
        }
        signalFreedMemory();
    }

    private synchronized List<WriterLog> listLogs() {
        return List.copyOf(logs);
    }
}
