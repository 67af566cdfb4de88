package io.epochsink.coordinator.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which Ratis stores its term and vote. On a full disk, Ratis can replace it with an empty file, which it then
 * refuses to load.
 */
final class RaftMetadataFile {
    private static final Logger LOG = LoggerFactory.getLogger(RaftMetadataFile.class);

    private RaftMetadataFile() {}

    /**
     * Gives an empty file the term of the last entry, and no vote. That is the state of an old disk, so {@link VoteGate}
     * covers any later term or vote that was lost.
     */
    static void repairIfEmpty(Path groupDirectory, RaftProperties properties) throws IOException {
        Path file = groupDirectory.resolve("current").resolve("raft-meta");
        if (Files.isRegularFile(file) && Files.size(file) == 0) {
            long term = readLastTerm(groupDirectory, properties);
            LOG.warn("{} is empty; storing term {} of the last log entry in it", file, term);
            Files.writeString(file, "term=" + term + "\nvotedFor=\n", StandardOpenOption.SYNC);
        }
    }

    private static long readLastTerm(Path groupDirectory, RaftProperties properties) throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(groupDirectory, 2)) {
            files = paths.filter(Files::isRegularFile).toList();
        }
        LongAccumulator term = new LongAccumulator(Math::max, 0);
        for (Path file : files) {
            LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
            if (segment != null) {
                LogSegments.readEntries(
                        segment,
                        RaftServerConfigKeys.Log.corruptionPolicy(properties),
                        entry -> term.accumulate(entry.getTerm()));
            } else if (SimpleStateMachineStorage.SNAPSHOT_REGEX
                    .matcher(file.toFile().getName())
                    .matches()) {
                term.accumulate(SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())
                        .getTerm());
            }
        }
        return term.get();
    }
}
