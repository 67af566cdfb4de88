package io.epochsink.harness.reader;

import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.reader.SnapshotRecorder.RecordedSnapshot;
import io.epochsink.harness.reader.SnapshotScanner.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.Table;

/** The scans of one shard of one existing table. */
public final class TableReader {
    /** A snapshot that adds one large file occupies one thread, so many are read at once. */
    private static final int MAX_CONCURRENT_SCANS = 128;

    private final TableAccess access;
    private final String tableName;
    private final Table table;
    private final List<JobLoad> loads;
    private final Shard shard;
    private final SnapshotScanner incrementalScanner;

    /** {@code allLoads} may include jobs of other tables. */
    public TableReader(TableAccess access, String tableName, List<JobLoad> allLoads, Shard shard) {
        this.access = access;
        this.tableName = tableName;
        this.table = access.loadTable(tableName);
        this.loads =
                allLoads.stream().filter(load -> load.table().equals(tableName)).toList();
        this.shard = shard;
        this.incrementalScanner = createScanner(table, Kind.INCREMENTAL);
    }

    /** Reads what each snapshot changed since the one before it, in this call or the previous. Not thread-safe. */
    public void scanNextSnapshots(List<RecordedSnapshot> snapshots, Consumer<Observation> output) {
        Queue<Supplier<Observation>> scans = new ArrayDeque<>();
        for (RecordedSnapshot snapshot : snapshots) {
            scans.add(incrementalScanner.startScan(snapshot.parseSnapshot()));
            if (scans.size() == MAX_CONCURRENT_SCANS) {
                output.accept(scans.remove().get());
            }
        }
        scans.forEach(scan -> output.accept(scan.get()));
    }

    /** Reads every file of a snapshot that may have been expired and compacted since it was current. */
    public Observation scanOldSnapshot(RecordedSnapshot snapshot) {
        return createScanner(table, Kind.SLOW_SCAN).scanSnapshot(snapshot.parseSnapshot());
    }

    /** Reads every file of the run's last snapshot, and of the dead-letter table's current one. */
    public List<Observation> scanFinalState(RecordedSnapshot lastSnapshot) {
        return scanFinalState(lastSnapshot, SnapshotRecorder.findDeadLetterSnapshot(access, tableName));
    }

    /** All shards must read the same {@code deadLetterSnapshot}, although that table may still be compacted. */
    public List<Observation> scanFinalState(
            RecordedSnapshot lastSnapshot, Optional<RecordedSnapshot> deadLetterSnapshot) {
        List<Observation> observations = new ArrayList<>();
        observations.add(createScanner(table, Kind.FINAL_SCAN).scanSnapshot(lastSnapshot.parseSnapshot()));
        deadLetterSnapshot.ifPresent(
                snapshot -> observations.add(createScanner(access.loadTable(snapshot.table()), Kind.DEAD_LETTERS)
                        .scanSnapshot(snapshot.parseSnapshot())));
        return observations;
    }

    private SnapshotScanner createScanner(Table scannedTable, Kind kind) {
        return new SnapshotScanner(access, tableName, scannedTable, loads, kind, shard);
    }
}
