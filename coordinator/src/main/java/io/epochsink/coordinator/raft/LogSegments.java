package io.epochsink.coordinator.raft;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works around faults of the log of Ratis 3.3; see {@code journal/raft-member.md}. */
final class LogSegments {
    private static final Logger LOG = LoggerFactory.getLogger(LogSegments.class);
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);

    private LogSegments() {}

    /**
     * Deletes the segments that end before the snapshot, while the log is closed. Ratis would keep an open one, as a crash
     * during the installation of a snapshot leaves it, and then reject every new entry for the gap after it. It also
     * accepts a purged log whose snapshot is missing, and then never applies an entry.
     */
    static void deleteSegmentsBefore(RaftStorage storage, long snapshotIndex) throws IOException {
        for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
            LongSummaryStatistics indexes = new LongSummaryStatistics();
            readEntries(segment, storage.getLogCorruptionPolicy(), entry -> indexes.accept(entry.getIndex()));
            if (indexes.getCount() > 0 && indexes.getMin() > snapshotIndex + 1) {
                throw new IOException(
                        "the entries from index %d to the start of %s are in no snapshot and no readable segment"
                                .formatted(snapshotIndex + 1, segment.getPath()));
            }
            if (indexes.getMax() >= snapshotIndex) {
                return;
            }
            LOG.debug("Deleting {}, which ends before the snapshot at index {}", segment.getPath(), snapshotIndex);
            Files.delete(segment.getPath());
        }
    }

    /**
     * Removes the last entry of an open segment if the preallocated zeros begin inside it. Its write was interrupted, so it
     * was never acknowledged, but Ratis would report it as corruption.
     */
    static void truncateIncompleteEntry(LogSegmentPath segment) throws IOException {
        if (!segment.getPath().toFile().getName().startsWith("log_inprogress_")) {
            return;
        }
        AtomicInteger validBytes = new AtomicInteger(SegmentedRaftLogFormat.getHeaderLength());
        try {
            readEntries(
                    segment,
                    CorruptionPolicy.EXCEPTION,
                    entry -> validBytes.addAndGet(getChecksumOffset(entry.getSerializedSize()) + Integer.BYTES));
        } catch (ChecksumException mismatch) {
            byte[] content = Files.readAllBytes(segment.getPath());
            int start = validBytes.get();
            int entryBytes = CodedInputStream.newInstance(content, start, content.length - start)
                    .readRawVarint32();
            int lastByteIndex = start + getChecksumOffset(entryBytes) + Integer.BYTES - 1;
            if (IntStream.range(lastByteIndex, content.length).allMatch(index -> content[index] == 0)) {
                LOG.warn("Removing the incomplete entry at byte {} of {}", start, segment.getPath());
                FileUtils.truncateFile(segment.getPath().toFile(), start);
            }
        } catch (IOException corruption) {
            LOG.debug("Leaving {} to the corruption policy", segment.getPath(), corruption);
        }
    }

    private static int getChecksumOffset(int entryBytes) {
        return CodedOutputStream.computeUInt32SizeNoTag(entryBytes) + entryBytes;
    }

    static void readEntries(LogSegmentPath segment, CorruptionPolicy policy, Consumer<LogEntryProto> consumer)
            throws IOException {
        LogSegment.readSegmentFile(
                segment.getPath().toFile(),
                segment.getStartEnd(),
                RaftServerConfigKeys.Log.Appender.BUFFER_BYTE_LIMIT_DEFAULT,
                policy,
                null,
                consumer);
    }

    /**
     * Waits until the log has no queued write. Ratis drops the queue when it installs a snapshot, after which its files do
     * not match its cache and the dropped appends are never answered.
     */
    static void waitUntilFlushed(RaftLog log) {
        long startNanos = System.nanoTime();
        while (log.getFlushIndex() < log.getNextIndex() - 1
                && System.nanoTime() - startNanos < FLUSH_TIMEOUT.toNanos()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }
}
