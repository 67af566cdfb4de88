package io.epochsink.coordinator.raft;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import io.epochsink.coordinator.state.BatchTransition;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.FormatVersions;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.cluster.EntryDigest;
import io.epochsink.protocol.v1.cluster.LeaderReply;
import io.epochsink.protocol.v1.cluster.LogBatch;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies committed entries with {@link ClusterTransitions}, and writes and loads snapshots. */
final class ClusterStateMachine extends BaseStateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterStateMachine.class);

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final AppliedState appliedState;
    private final Consumer<IOException> onUnreadableData;
    private final UnverifiedEntries unverifiedEntries;
    private ClusterState state = FormatVersions.EMPTY_LOG_STATE;
    private Optional<EntryDigest> lastEntry = Optional.empty();
    private volatile Optional<LogEntryProto> appliedConfiguration = Optional.empty();
    private volatile boolean writeFailed;
    private volatile boolean writingSnapshot;

    ClusterStateMachine(
            AppliedState appliedState, UnverifiedEntries unverifiedEntries, Consumer<IOException> onUnreadableData) {
        this.unverifiedEntries = unverifiedEntries;
        this.appliedState = appliedState;
        this.onUnreadableData = onUnreadableData;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        // Ratis creates it only when it formats the storage, and a backup may have omitted it while it was empty.
        Files.createDirectories(raftStorage.getStorageDir().getStateMachineDir().toPath());
        storage.init(raftStorage);
        loadSnapshot();
        SnapshotInfo snapshot = getLatestSnapshot();
        LogSegments.deleteSegmentsBefore(
                raftStorage, snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex());
    }

    /** Ratis pauses the state machine before it publishes a snapshot from the leader, and then reinitializes it. */
    @Override
    public void pause() {
        try {
            RaftServer.Division division = getServer().join().getDivision(getGroupId());
            LogSegments.waitUntilFlushed(division.getRaftLog());
            syncReceivedSnapshot(
                    division.getRaftStorage().getStorageDir().getTmpDir().toPath());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        synchronized (this) {
            if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
                getLifeCycle().transition(LifeCycle.State.PAUSED);
            }
        }
    }

    @Override
    public void reinitialize() throws IOException {
        loadSnapshot();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        LeaderReply.Builder reply = LeaderReply.newBuilder().setLogIndex(entry.getIndex());
        BatchTransition batch = new BatchTransition(state);
        for (LogRecord record : decodeEntry(entry).getRecordsList()) {
            reply.addResults(applyRecord(batch, record, entry.getIndex()));
        }
        state = batch.buildState();
        unverifiedEntries.recordAppliedEntry(entry);
        lastEntry = Optional.of(EntryDigests.createDigest(entry));
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        appliedState.updateState(entry.getIndex(), state);
        return CompletableFuture.completedFuture(RatisServer.toMessage(reply.build()));
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        appliedConfiguration = Optional.of(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build());
    }

    /** Returns the last applied entry with records, which may be one of the snapshot. */
    synchronized Optional<EntryDigest> findLastEntry() {
        return lastEntry;
    }

    Optional<LogEntryProto> findAppliedConfiguration() {
        return appliedConfiguration;
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        recordWriteFailure(cause);
    }

    @Override
    public synchronized long takeSnapshot() throws IOException {
        writingSnapshot = true;
        try {
            return writeSnapshot();
        } catch (IOException | RuntimeException error) {
            recordWriteFailure(error);
            throw error;
        } finally {
            writingSnapshot = false;
        }
    }

    boolean isWritingSnapshot() {
        return writingSnapshot;
    }

    boolean hasWriteFailed() {
        return writeFailed;
    }

    private void recordWriteFailure(Throwable cause) {
        if (!writeFailed) {
            writeFailed = true;
            LOGGER.warn(
                    "Cannot write to the Raft directory: {}",
                    Throwables.getRootCause(cause).toString());
        }
    }

    private long writeSnapshot() throws IOException {
        TermIndex applied = getLastAppliedTermIndex();
        File file = storage.getSnapshotFile(applied.getTerm(), applied.getIndex());
        RaftDirectory.writeAtomically(file.toPath(), output -> StoredFormats.writeSnapshot(state, lastEntry, output));
        FileInfo fileInfo = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, applied));
        return applied.getIndex();
    }

    /** Ratis does not sync a snapshot from the leader, although it then deletes the log that the snapshot replaces. */
    private static void syncReceivedSnapshot(Path directory) throws IOException {
        for (Path file : MoreFiles.fileTraverser().breadthFirst(directory)) {
            if (Files.isRegularFile(file)) {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    channel.force(true);
                }
            }
        }
    }

    /** An exception from here stops the Ratis server, so that no later entry is applied without this one. */
    private LogBatch decodeEntry(LogEntryProto entry) {
        try {
            LogBatch batch = LogBatch.parseFrom(
                    entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
            StoredFormats.checkBatch(batch);
            return batch;
        } catch (IOException error) {
            throw new UncheckedIOException(reportUnreadableData("Raft log entry " + entry.getIndex(), error));
        }
    }

    private static ApplyResult applyRecord(BatchTransition batch, LogRecord record, long index) {
        try {
            return batch.applyRecord(record);
        } catch (RuntimeException error) {
            // The function is pure, so it fails on every node. Stopping would put the whole cluster in a crash loop.
            LOGGER.error("Rejected a {} record at index {}", record.getBodyCase(), index, error);
            return ApplyResult.newBuilder()
                    .setRejection("Internal error: " + error)
                    .build();
        }
    }

    private synchronized void loadSnapshot() throws IOException {
        getLifeCycle().transition(LifeCycle.State.STARTING);
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot != null) {
            Path path = snapshot.getFile().getPath();
            try {
                StoredFormats.SnapshotContent content =
                        StoredFormats.readSnapshot(MoreFiles.asByteSource(path), appliedState.getState());
                state = content.state();
                lastEntry = content.lastEntry();
            } catch (IOException error) {
                throw reportUnreadableData(path.toString(), error);
            }
            lastEntry.ifPresent(unverifiedEntries::recordSnapshotEntry);
            setLastAppliedTermIndex(snapshot.getTermIndex());
            appliedState.updateState(snapshot.getIndex(), state);
        }
        getLifeCycle().transition(LifeCycle.State.RUNNING);
    }

    private IOException reportUnreadableData(String subject, IOException cause) {
        IOException error = new IOException("cannot read " + subject + ": " + cause.getMessage(), cause);
        onUnreadableData.accept(error);
        return error;
    }
}
