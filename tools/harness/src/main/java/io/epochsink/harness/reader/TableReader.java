package io.epochsink.harness.reader;

import com.google.common.collect.Lists;
import io.epochsink.harness.history.Observation;
import io.epochsink.harness.history.Observation.Kind;
import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.reader.SnapshotRecorder.RecordedSnapshot;
import java.util.List;
import java.util.function.Consumer;

/** The scans of one existing table, in one process. Each method returns once it has output its observations. */
public final class TableReader {
    private final TableAccess access;
    private final String tableName;
    private final List<JobLoad> loads;
    private final Consumer<Observation> output;
    private final FileLister incrementalLister;
    private final SnapshotScanner scanner;

    /** {@code loads} may include jobs of other tables. */
    public TableReader(TableAccess access, String tableName, List<JobLoad> loads, Consumer<Observation> output) {
        this.access = access;
        this.tableName = tableName;
        this.loads = loads;
        this.output = output;
        this.incrementalLister = new FileLister(access, tableName, Kind.INCREMENTAL);
        this.scanner = new SnapshotScanner(access, loads, output);
    }

    /** Reads what each snapshot changed since the one before it, in this call or the previous. Not thread-safe. */
    public void scanNextSnapshots(List<RecordedSnapshot> snapshots) {
        // A parsed snapshot retains its manifest list, so each is parsed only when it is used.
        incrementalLister.listChanges(Lists.transform(snapshots, RecordedSnapshot::parseSnapshot), scanner::startScan);
        scanner.finishScans();
    }

    /** Reads every file of a snapshot that may have been expired and compacted since it was current. Thread-safe. */
    public void scanOldSnapshot(RecordedSnapshot snapshot) {
        var ownScanner = new SnapshotScanner(access, loads, output);
        new FileLister(access, tableName, Kind.SLOW_SCAN)
                .listChanges(List.of(snapshot.parseSnapshot()), ownScanner::startScan);
        ownScanner.finishScans();
    }

    /** Reads every file of the run's last snapshot, and of the dead-letter table's current one. No scan may follow. */
    public void scanFinalState(RecordedSnapshot lastSnapshot) {
        FileLister.listFinalState(
                access, lastSnapshot, SnapshotRecorder.findDeadLetterSnapshot(access, tableName), scanner::startScan);
        scanner.finishScans();
    }
}
