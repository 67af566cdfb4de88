package io.epochsink.history;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.table.history.ConsumerRecords;
import io.epochsink.table.history.SnapshotWriter;
import io.epochsink.table.history.SnapshotWriter.Selection;
import io.epochsink.table.v1.LogConsumer;
import io.epochsink.table.v1.LogSnapshot;
import io.epochsink.table.v1.ManifestInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Stores new consumers of one table, with the files of their first snapshots. Methods block. */
record ConsumerCreator(TableLog log, Executor threads) {
    /** The consumer starts with the last state of the log. Requires {@link TableLog#hasStartingState}. */
    LogConsumer createConsumer(String name, boolean skipsCorrections) {
        SnapshotWriter writer = openWriter(name);
        LogConsumer.Builder consumer = LogConsumer.newBuilder().setSkipsCorrections(skipsCorrections);
        if (!log.snapshots().isEmpty()) {
            LogSnapshot base = log.snapshots().get(log.snapshots().size() - 1);
            List<ManifestInfo> manifests = log.directory().readManifests(base);
            checkState(
                    manifests.stream().noneMatch(ManifestInfo::getHoldsDeleteFiles),
                    "Table %s has delete files, which streams ignore. Repeat the command once compaction has applied them",
                    log.name());
            consumer.setBaseSnapshotId(base.getId())
                    .setFirstSnapshot(writer.writeSnapshot(base, List.of(), manifests, Selection.LIVE_FILES));
        }
        log.getConsumers().writeConsumer(name, consumer.build());
        return consumer.build();
    }

    /**
     * Keeps {@code state} readable until {@code untilMillis}. A sweep that started before this call deletes no file of a state
     * within the grace period, and the marker of each later one has the files. A quarter of the period is left for that.
     */
    LogConsumer retainState(String name, LogSnapshot state, long untilMillis) {
        SnapshotWriter writer = openWriter(name);
        checkState(
                findSupersededMillis(state)
                        >= log.cutoffMillis() + log.gracePeriod().toMillis() / 4,
                "That state of table %s is older than three quarters of the grace period, so its files may be deleted first",
                log.name());
        // The manifests that the state adds belong to its segment, which is trimmed.
        Map<Boolean, List<ManifestInfo>> manifestsByOwnership = log.directory().readManifests(state).stream()
                .collect(Collectors.partitioningBy(manifest -> manifest.getSnapshotId() == state.getId()));
        LogConsumer consumer = LogConsumer.newBuilder()
                .setRetainedUntilUnixMs(untilMillis)
                .setFirstSnapshot(writer.writeSnapshot(
                        state,
                        manifestsByOwnership.getOrDefault(false, List.of()),
                        manifestsByOwnership.getOrDefault(true, List.of()),
                        Selection.LIVE_FILES))
                .build();
        log.getConsumers().writeConsumer(name, consumer);
        return consumer;
    }

    /** Returns when the table left {@code state}. If the log lacks the next commit, that is the earliest possible time. */
    private long findSupersededMillis(LogSnapshot state) {
        int successorIndex = log.snapshots().indexOf(state) + 1;
        if (successorIndex == log.snapshots().size()) {
            return ServedChain.findUnloggedChangeMillis(log, state).orElse(Long.MAX_VALUE);
        }
        LogSnapshot successor = log.snapshots().get(successorIndex);
        return switch (successor.getChange()) {
            case CHANGE_GAP, CHANGE_ROLLBACK -> state.getTimestampUnixMs();
            default -> successor.getTimestampUnixMs();
        };
    }

    private SnapshotWriter openWriter(String name) {
        ConsumerRecords records = log.getConsumers();
        checkState(records.findConsumer(name).isEmpty(), "Table %s already has the consumer %s", log.name(), name);
        return new SnapshotWriter(
                log.directory().storage(), log.table().specsById(), records.getFilePrefix(name), threads);
    }
}
