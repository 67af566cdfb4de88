package io.epochsink.simulation.store;

import com.google.protobuf.ByteString;
import io.epochsink.protocol.StagedFileNames;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import io.epochsink.table.api.CompletedEpoch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The staged files and the ledger. */
public final class ObjectStore {
    /** A record, as a row of a file. */
    public record Row(int slice, long offset) {}

    private final Map<String, List<Row>> files = new HashMap<>();
    /** The files that no request holds yet. Only these are deleted, because no check can precede a sent request. */
    private final Set<String> unrequestedFiles = new LinkedHashSet<>();

    private final Map<ByteString, CompletedEpoch> ledger = new HashMap<>();

    public void putFile(String location, List<Row> rows) {
        files.put(location, rows);
        unrequestedFiles.add(location);
    }

    public Optional<List<Row>> findFile(String location) {
        return Optional.ofNullable(files.get(location));
    }

    /** Acts like an orphan cleanup by another program. */
    public void deleteUnrequestedFiles() {
        unrequestedFiles.forEach(files::remove);
        unrequestedFiles.clear();
    }

    public CompletedEpoch getLedgerEntry(ByteString digest) {
        return Objects.requireNonNull(ledger.get(digest), "No ledger entry has this digest");
    }

    public static List<String> listFileLocations(CompletedEpoch epoch) {
        String directory = StagedFileNames.getStagingLocation(
                epoch.job().getLayout().getDataLocation(), epoch.job().getUuid());
        List<String> locations = new ArrayList<>();
        for (Report report : epoch.reports()) {
            for (StagedFile file : report.getFilesList()) {
                locations.add(directory + file.getName());
            }
        }
        return locations;
    }

    PreparedEpoch writeEpoch(CompletedEpoch epoch) {
        ByteString digest = ByteString.copyFromUtf8("entry-" + ledger.size());
        Checkpoint checkpoint = epoch.checkpoint().toBuilder().setDigest(digest).build();
        ledger.put(
                digest,
                new CompletedEpoch(
                        epoch.job(), epoch.previous(), checkpoint, epoch.closedAtUnixMillis(), epoch.reports()));
        return PreparedEpoch.newBuilder()
                .setCheckpoint(checkpoint)
                .setPreviousDigest(epoch.previous().getDigest())
                .setClosedAtUnixMs(epoch.closedAtUnixMillis())
                .build();
    }

    void markRequested(String location) {
        unrequestedFiles.remove(location);
    }
}
