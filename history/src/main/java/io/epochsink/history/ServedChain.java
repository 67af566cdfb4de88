package io.epochsink.history;

import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.v1.LogConsumer;
import io.epochsink.table.v1.LogSnapshot;
import io.epochsink.table.v1.LogSnapshot.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * The snapshots that readers get for a commit log.
 *
 * <p>Spark starts a stream at the oldest snapshot, and Flink skips overwrites. So wherever a reader would miss rows, the chain has a
 * <i>barrier</i>: an append whose manifest list does not exist, and has a name that says why. Every incremental read opens that list.
 *
 * @param main the ancestry of the branch, oldest first
 * @param lagBarrier beside {@code main}, so that a time which the log has not reached is not answered with its last state
 */
record ServedChain(List<Entry> main, Optional<Entry> lagBarrier) {
    /** The id of a barrier is that of its neighbour, with these bits inverted. */
    private static final long BARRIER_ID_MASK = 0x5555_5555_5555_5555L;

    private static final long LAG_BARRIER_ID_MASK = 0x3333_3333_3333_3333L;
    private static final String BARRIER_KEY = "epochsink.unreadable";

    /** It has no scheme, because Iceberg's S3 client omits the location from the error for a missing object. */
    private static final String BARRIER_DIRECTORY = "/epochsink-unreadable/";

    /** @param currentSinceMillis from when on a query by time selects the snapshot, unless a later entry has the same value */
    record Entry(LogSnapshot snapshot, String operation, long currentSinceMillis) {
        Entry(LogSnapshot snapshot, String operation) {
            this(snapshot, operation, snapshot.getTimestampUnixMs());
        }
    }

    static ServedChain createForRetainedState(LogSnapshot state) {
        Entry barrier = createBarrier(
                state, state.getId() ^ BARRIER_ID_MASK, "a-retained-state-is-not-a-stream", state.getTimestampUnixMs());
        return new ServedChain(List.of(barrier, new Entry(state, DataOperations.APPEND)), Optional.empty());
    }

    /** {@code consumer} is the default instance for the view of the table itself. */
    static ServedChain create(TableLog log, LogConsumer consumer) {
        List<LogSnapshot> snapshots = log.snapshots();
        int index = 0;
        // A state is readable if it was superseded since the cutoff. The latest one is the table's current state.
        while (index + 1 < snapshots.size() && snapshots.get(index + 1).getTimestampUnixMs() < log.cutoffMillis()) {
            index++;
        }
        List<Entry> entries = new ArrayList<>();
        int baseIndex = IntStream.range(index, snapshots.size())
                .filter(candidate -> snapshots.get(candidate).getId() == consumer.getBaseSnapshotId())
                .findFirst()
                .orElse(-1);
        if (baseIndex >= 0) {
            entries.add(new Entry(consumer.getFirstSnapshot(), DataOperations.APPEND));
            index = baseIndex + 1;
        } else if (index > 0 || !log.isComplete()) {
            LogSnapshot oldest = snapshots.get(index);
            String reason = consumer.hasFirstSnapshot()
                    ? "the-first-snapshot-of-the-consumer-has-expired--create-a-new-consumer"
                    : "earlier-rows-have-expired--read-a-new-consumer";
            entries.add(createBarrier(oldest, oldest.getId() ^ BARRIER_ID_MASK, reason, oldest.getTimestampUnixMs()));
            entries.add(new Entry(oldest, DataOperations.APPEND));
            index++;
        }
        for (LogSnapshot snapshot : snapshots.subList(index, snapshots.size())) {
            addSnapshot(entries, log, snapshot, consumer.getSkipsCorrections());
        }
        return new ServedChain(entries, findLagBarrier(log));
    }

    Stream<Entry> streamEntries() {
        return Stream.concat(main.stream(), lagBarrier.stream());
    }

    private static void addSnapshot(List<Entry> entries, TableLog log, LogSnapshot snapshot, boolean skipsCorrections) {
        Change change = snapshot.getChange();
        boolean isCorrection = change == Change.CHANGE_DELETE || change == Change.CHANGE_OVERWRITE;
        if (change == Change.CHANGE_APPEND || (isCorrection && skipsCorrections)) {
            entries.add(new Entry(snapshot, DataOperations.APPEND));
            return;
        }
        if (change == Change.CHANGE_DELETE) {
            entries.add(new Entry(snapshot, DataOperations.DELETE));
            return;
        }
        String reason = switch (change) {
            case CHANGE_OVERWRITE -> "another-client-overwrote-rows--read-a-consumer-with-skip-corrections";
            case CHANGE_ROLLBACK -> "the-table-was-rolled-back--read-a-new-consumer";
            default -> "the-log-lacks-earlier-commits--read-a-new-consumer";
        };
        // The states before a rollback or in a gap are unknown, from one interval after the last that was logged.
        long unknownSinceMillis = entries.isEmpty() || isCorrection
                ? snapshot.getTimestampUnixMs()
                : Math.min(
                        snapshot.getTimestampUnixMs(),
                        entries.get(entries.size() - 1).snapshot().getTimestampUnixMs()
                                + log.interval().toMillis());
        entries.add(createBarrier(snapshot, snapshot.getId() ^ BARRIER_ID_MASK, reason, unknownSinceMillis));
        entries.add(new Entry(snapshot, isCorrection ? DataOperations.OVERWRITE : DataOperations.APPEND));
    }

    private static Optional<Entry> findLagBarrier(TableLog log) {
        if (log.snapshots().isEmpty()) {
            return Optional.empty();
        }
        LogSnapshot last = log.snapshots().get(log.snapshots().size() - 1);
        long intervalMillis = log.interval().toMillis();
        // Once the log catches up, a time after the change can select a later state. So a late log refuses those times.
        return findUnloggedChangeMillis(log, last).stream()
                .map(changeMillis -> Math.max(changeMillis, last.getTimestampUnixMs() + 1))
                .mapToObj(changeMillis -> createBarrier(
                        last,
                        last.getId() ^ LAG_BARRIER_ID_MASK,
                        "the-log-has-not-reached-that-time",
                        log.getReadMillis() - changeMillis > 2 * intervalMillis
                                ? changeMillis
                                : changeMillis + intervalMillis))
                .findFirst();
    }

    /** Returns a time before which the table had the state {@code last}; empty if it still has. */
    static OptionalLong findUnloggedChangeMillis(TableLog log, LogSnapshot last) {
        long loggedId = log.head().orElseThrow().snapshotId();
        Snapshot head = log.table().currentSnapshot();
        if (head == null) {
            return OptionalLong.of(last.getTimestampUnixMs());
        }
        OptionalLong changeMillis = OptionalLong.empty();
        for (Snapshot snapshot : SnapshotUtil.ancestorsOf(head.snapshotId(), log.table()::snapshot)) {
            if (snapshot.snapshotId() == loggedId) {
                return changeMillis;
            }
            if (!Summaries.isEmptyCommit(snapshot)) {
                changeMillis = OptionalLong.of(snapshot.timestampMillis());
            }
            if (Objects.equals(snapshot.parentId(), loggedId)) {
                return changeMillis;
            }
        }
        Map<String, String> summary = Objects.requireNonNullElse(head.summary(), Map.of());
        boolean hasSameTotals = Stream.of(
                        SnapshotSummary.TOTAL_RECORDS_PROP,
                        SnapshotSummary.TOTAL_DATA_FILES_PROP,
                        SnapshotSummary.TOTAL_DELETE_FILES_PROP)
                .allMatch(key -> last.getSummaryOrThrow(key).equals(summary.get(key)));
        return changeMillis.isEmpty() && hasSameTotals
                ? OptionalLong.empty()
                : OptionalLong.of(last.getTimestampUnixMs());
    }

    /** It has the time of {@code neighbour}, so that a stream from any earlier time meets it. */
    private static Entry createBarrier(LogSnapshot neighbour, long id, String reason, long currentSinceMillis) {
        return new Entry(
                LogSnapshot.newBuilder()
                        .setId(id)
                        .setSequenceNumber(neighbour.getSequenceNumber())
                        .setTimestampUnixMs(neighbour.getTimestampUnixMs())
                        .setManifestList(BARRIER_DIRECTORY + reason + ".avro")
                        .putSummary(BARRIER_KEY, reason)
                        .build(),
                DataOperations.APPEND,
                currentSinceMillis);
    }
}
