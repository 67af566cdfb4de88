package io.epochsink.harness.reader;

import io.epochsink.harness.util.WallClock;
import io.epochsink.storage.DeadLetterTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** Loads a table again and again, and returns each snapshot once, before expiry hides it. */
public final class SnapshotRecorder {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final TableAccess access;
    private final String table;
    private long lastSequenceNumber;

    /**
     * A snapshot that a reader found in a table.
     *
     * @param snapshotJson in Iceberg's serialization
     * @param metadataBytes the size of the table's metadata at that time
     */
    public record RecordedSnapshot(String table, long timeUs, String snapshotJson, long metadataBytes) {
        public Snapshot parseSnapshot() {
            return SnapshotParser.fromJson(snapshotJson);
        }
    }

    public SnapshotRecorder(TableAccess access, String table) {
        this.access = access;
        this.table = table;
    }

    /** Returns the current snapshot of the dead-letter table of {@code table}, if there is one. */
    public static Optional<RecordedSnapshot> findDeadLetterSnapshot(TableAccess access, String table) {
        String name = DeadLetterTable.getTableName(table);
        return access.findTable(name)
                .map(Table::currentSnapshot)
                .map(snapshot ->
                        new RecordedSnapshot(name, WallClock.getMicros(), SnapshotParser.toJson(snapshot, false), 0));
    }

    /** Returns the snapshots that were added since the last call, oldest first. */
    public List<RecordedSnapshot> pollSnapshots() {
        List<RecordedSnapshot> recorded = new ArrayList<>();
        access.findTable(table).ifPresent(loaded -> {
            TableMetadata metadata = ((HasTableOperations) loaded).operations().current();
            List<Snapshot> snapshots = metadata.snapshots().stream()
                    .filter(snapshot -> snapshot.sequenceNumber() > lastSequenceNumber)
                    .filter(snapshot -> !isEmptyGuard(snapshot, metadata))
                    .sorted(Comparator.comparingLong(Snapshot::sequenceNumber))
                    .toList();
            long metadataBytes = snapshots.isEmpty()
                    ? 0
                    : TableMetadataParser.toJson(metadata).length();
            for (Snapshot snapshot : snapshots) {
                recorded.add(new RecordedSnapshot(
                        table, WallClock.getMicros(), SnapshotParser.toJson(snapshot, false), metadataBytes));
                lastSequenceNumber = snapshot.sequenceNumber();
            }
        });
        return recorded;
    }

    /** A guard snapshot that has rows, or is the head of main, is recorded, and so is checked like any other. */
    private static boolean isEmptyGuard(Snapshot snapshot, TableMetadata metadata) {
        return snapshot.summary().containsKey("epochsink.history-guard")
                && snapshot.summary().getOrDefault("total-records", "0").equals("0")
                && !snapshot.equals(metadata.currentSnapshot());
    }
}
