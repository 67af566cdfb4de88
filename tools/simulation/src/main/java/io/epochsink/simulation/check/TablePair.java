package io.epochsink.simulation.check;

import io.epochsink.simulation.store.LedgerRecord;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.store.Snapshot;
import io.epochsink.simulation.store.TableState;
import io.epochsink.table.api.Watermark;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** A table and its dead-letter table. */
public record TablePair(ObjectStore objects, SimulatedTable main, SimulatedTable deadLetters) {
    public List<SimulatedTable> listTables() {
        return List.of(main, deadLetters);
    }

    public boolean isRolledBack() {
        return getWatermarks().values().stream().anyMatch(watermark -> watermark.lastEpochOnMain() < watermark.epoch());
    }

    /**
     * Returns whether both tables are intact and lack no file, once {@code restored} are back
     * at their versions of {@code nanos}.
     */
    public boolean isRestorable(List<SimulatedTable> restored, long nanos) {
        Function<SimulatedTable, TableState> getBackup =
                table -> restored.contains(table) ? table.getStateBefore(nanos) : table.getState();
        TableState deadLetterBackup = getBackup.apply(deadLetters);
        boolean hasLedger = getBackup.apply(main).getVersion().watermarks().entrySet().stream()
                .allMatch(job -> {
                    long publishedEpoch = deadLetterBackup
                            .findWatermark(job.getKey())
                            .map(Watermark::epoch)
                            .orElse(0L);
                    return job.getValue().lastEpochOnMain() == job.getValue().epoch()
                            && objects.listLedgerChain(job.getValue().digest(), publishedEpoch).stream()
                                    .filter(entry -> entry.deadLetters().isPresent())
                                    .allMatch(entry -> objects.hasObject(entry.location()));
                });
        return hasLedger
                && listTables().stream()
                        .flatMap(table -> getBackup.apply(table).getSnapshots().values().stream())
                        .flatMap(Snapshot::streamLocations)
                        .allMatch(objects::hasObject);
    }

    Map<String, Watermark> getWatermarks() {
        return main.getState().getVersion().watermarks();
    }

    /** Returns the committed epochs that have dead letters which the dead-letter table's watermarks do not cover. */
    Stream<LedgerRecord> streamUnpublishedEpochs() {
        return getWatermarks().entrySet().stream()
                .flatMap(job ->
                        objects.listLedgerChain(job.getValue().digest(), getEpoch(deadLetters, job.getKey())).stream())
                .filter(entry -> entry.deadLetters().isPresent());
    }

    /** Returns the epoch of the watermark of {@code job} in {@code table}; 0 if it has none. */
    public static long getEpoch(SimulatedTable table, String job) {
        return table.getState().findWatermark(job).map(Watermark::epoch).orElse(0L);
    }
}
