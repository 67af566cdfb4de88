package io.epochsink.sources.jsonl;

import com.google.common.hash.HashCode;
import io.epochsink.protocol.FileIdentities;
import io.epochsink.protocol.v1.AddSlices;
import io.epochsink.protocol.v1.RoundId;
import io.epochsink.protocol.v1.Slice;
import io.epochsink.writer.Assignment;
import io.epochsink.writer.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the hashes of the first lines of a job's files to its coordinator: all in each round, and then those that change. */
final class FirstLinesReporter {
    private static final Logger LOG = LoggerFactory.getLogger(FirstLinesReporter.class);

    private record Entry(String identity, FileVersion version, long hash) {}

    private final Path directory;
    private final SourceFiles files;
    private final Map<String, Entry> entriesByName = new HashMap<>();
    private @Nullable RoundId reportedRound;

    FirstLinesReporter(Path directory, SourceFiles files) {
        this.directory = directory;
        this.files = files;
    }

    private static long computeHash(Path path) throws IOException {
        return ContentIndex.hashFirstLines(path).map(HashCode::asLong).orElse(FileIdentities.SHORT_FILE_HASH);
    }

    void reportHashes(Writer writer, Assignment assignment) {
        boolean isNewRound = !Objects.equals(assignment.round(), reportedRound);
        reportedRound = assignment.round();
        AddSlices.Builder message = AddSlices.newBuilder();
        for (Slice slice : assignment.jobSlices()) {
            Entry previous = entriesByName.get(slice.getName());
            Entry entry = updateEntry(slice, previous);
            if (entry != null && (isNewRound || previous == null || previous.hash != entry.hash)) {
                message.putFirstLinesHashes(slice.getName(), entry.hash);
            }
        }
        if (message.getFirstLinesHashesCount() > 0) {
            writer.addListedSlices(message.build());
        }
    }

    /** Returns {@code previous} if the file cannot be read, which its follower reports. */
    private @Nullable Entry updateEntry(Slice slice, @Nullable Entry previous) {
        boolean hasSameIdentity = previous != null && previous.identity.equals(slice.getIdentity());
        if (previous != null && hasSameIdentity && previous.hash != FileIdentities.SHORT_FILE_HASH) {
            return previous;
        }
        Path path = directory.resolve(slice.getName()).normalize();
        try {
            FileVersion version = FileVersion.readVersion(path);
            if (!directory.equals(path.getParent())
                    || (previous != null && hasSameIdentity && previous.version.equals(version))
                    || !Files.isRegularFile(path)) {
                return previous;
            }
            files.checkFile(path);
            Entry entry = new Entry(slice.getIdentity(), version, computeHash(path));
            entriesByName.put(slice.getName(), entry);
            return entry;
        } catch (IOException e) {
            LOG.debug("Cannot read the first lines of {}", path, e);
            return previous;
        }
    }
}
