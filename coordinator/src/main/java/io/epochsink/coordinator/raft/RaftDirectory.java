package io.epochsink.coordinator.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs what a kill or a full disk leaves of Ratis's files, without the loss of an acknowledged entry. Ratis 3.3 renames
 * a temporary file even after its write has failed, and installs a snapshot in several steps.
 */
final class RaftDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_.*");
    private static final Pattern REPLACED_SNAPSHOT_DIRECTORY_NAME = Pattern.compile("sm\\.tmp.*");
    private static final Pattern METADATA_LINE = Pattern.compile("(?m)^(term=\\d+|votedFor=.*)\\R");

    private final Path root;
    private final Path logDirectory;
    private final Path snapshotDirectory;
    private final Path receivedConfigurationFile;

    interface FileContent {
        void writeTo(OutputStream output) throws IOException;
    }

    RaftDirectory(ClusterConfig config) {
        root = config.getRaftDirectory().resolve(RatisServer.GROUP_ID.getUuid().toString());
        logDirectory = root.resolve("current");
        snapshotDirectory = root.resolve("sm");
        receivedConfigurationFile = logDirectory.resolve("received.conf");
    }

    /** Called before each start of Ratis. It fails if a server is using the directory. */
    void repairFiles() throws IOException {
        if (!Files.isDirectory(logDirectory)) {
            return;
        }
        Path lockFile = root.resolve("in_use.lock");
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (channel.tryLock() == null) {
                throw new IOException("another process has locked " + lockFile);
            }
            repairSnapshots();
            repairConfiguration();
            for (LogSegmentPath segment : listSegments()) {
                LogSegments.truncateIncompleteEntry(segment);
            }
            repairMetadata();
        } catch (OverlappingFileLockException error) {
            throw new IOException("this process has locked " + lockFile, error);
        }
    }

    /** Stores the configuration that comes with a leader's snapshot. Ratis does so only after it has dropped its log. */
    synchronized void storeReceivedConfiguration(LogEntryProto configuration) throws IOException {
        writeAtomically(receivedConfigurationFile, configuration::writeTo);
    }

    static void writeAtomically(Path file, FileContent content) throws IOException {
        AtomicFileOutputStream output = new AtomicFileOutputStream(file.toFile());
        try {
            content.writeTo(output);
        } catch (IOException | RuntimeException error) {
            output.abort();
            throw error;
        }
        output.close();
    }

    private void repairSnapshots() throws IOException {
        List<Path> replacedDirectories = listFiles(root, REPLACED_SNAPSHOT_DIRECTORY_NAME);
        if (listSnapshots().isEmpty() && !replacedDirectories.isEmpty()) {
            deleteDirectory(snapshotDirectory);
            Files.move(replacedDirectories.get(replacedDirectories.size() - 1), snapshotDirectory);
        }
        for (Path directory : replacedDirectories) {
            deleteDirectory(directory);
        }
        deleteDirectory(root.resolve("tmp"));
        for (Path snapshot : listSnapshots()) {
            // A snapshot has a checksum of its own, which is verified when it is loaded.
            if (!hasDigestFile(snapshot)) {
                LOG.warn("Replacing the missing or incomplete digest file of {}", snapshot);
                MD5FileUtil.computeAndSaveMd5ForFile(snapshot.toFile());
            }
        }
    }

    /** A configuration that Ratis has failed to store came with a snapshot, or is still in the log. */
    private void repairConfiguration() throws IOException {
        // Ratis stores the initial peers again. It would refuse a file that is incomplete or lists other peers.
        Files.deleteIfExists(logDirectory.resolve("raft-meta.bootstrap"));
        Path file = logDirectory.resolve("raft-meta.conf");
        Optional<LogEntryProto> stored = readConfiguration(file);
        Optional<LogEntryProto> latest = Stream.concat(
                        stored.stream(), readConfiguration(receivedConfigurationFile).stream())
                .max(Comparator.comparing(TermIndex::valueOf));
        if (latest.isEmpty()) {
            Files.deleteIfExists(file);
        } else if (!latest.equals(stored)) {
            LOG.warn("Restoring {} from {}", file, receivedConfigurationFile);
            writeAtomically(file, latest.get()::writeTo);
        }
    }

    /**
     * Gives an incomplete file the term of the last entry, and no vote. That is the state of an old disk, so {@link
     * VoteGate} covers any later term or vote that was lost.
     */
    private void repairMetadata() throws IOException {
        Path file = logDirectory.resolve("raft-meta");
        if (!Files.exists(file)
                || METADATA_LINE
                                .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                                .results()
                                .count()
                        == 2) {
            return;
        }
        LongAccumulator term = new LongAccumulator(Math::max, 0);
        for (LogSegmentPath segment : listSegments()) {
            LogSegments.readEntries(
                    segment, CorruptionPolicy.WARN_AND_RETURN, entry -> term.accumulate(entry.getTerm()));
        }
        for (Path snapshot : listSnapshots()) {
            term.accumulate(SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile())
                    .getTerm());
        }
        LOG.warn("{} is incomplete; storing term {} of the last log entry in it", file, term);
        writeAtomically(
                file, output -> output.write(("term=" + term + "\nvotedFor=\n").getBytes(StandardCharsets.UTF_8)));
    }

    private List<Path> listSnapshots() throws IOException {
        return listFiles(snapshotDirectory, SimpleStateMachineStorage.SNAPSHOT_REGEX);
    }

    private List<LogSegmentPath> listSegments() throws IOException {
        return listFiles(logDirectory, SEGMENT_NAME).stream()
                .flatMap(file -> Stream.ofNullable(LogSegmentPath.matchLogSegment(file)))
                .toList();
    }

    private static boolean hasDigestFile(Path snapshot) {
        try {
            return MD5FileUtil.readStoredMd5ForFile(snapshot.toFile()) != null;
        } catch (IOException incomplete) {
            return false;
        }
    }

    /** The configuration is the entry's last field, so no prefix of the file has one. */
    private static Optional<LogEntryProto> readConfiguration(Path file) throws IOException {
        try {
            return Files.exists(file)
                    ? Optional.of(LogEntryProto.parseFrom(Files.readAllBytes(file)))
                            .filter(LogEntryProto::hasConfigurationEntry)
                    : Optional.empty();
        } catch (InvalidProtocolBufferException incomplete) {
            return Optional.empty();
        }
    }

    private static List<Path> listFiles(Path directory, Pattern name) throws IOException {
        return Files.isDirectory(directory)
                ? MoreFiles.listFiles(directory).stream()
                        .filter(file -> name.matcher(file.toFile().getName()).matches())
                        .sorted()
                        .toList()
                : List.of();
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
