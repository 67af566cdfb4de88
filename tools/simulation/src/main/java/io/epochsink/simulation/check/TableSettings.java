package io.epochsink.simulation.check;

import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.SimulatedTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The maintenance properties that a run sets, with limits low enough for every task to run within seconds. */
public final class TableSettings {
    public static final String GC_ENABLED = "gc.enabled";
    public static final String OWNER = "epochsink.owner.table";
    public static final String FOREIGN_OWNER = "original";
    public static final String GRACE_PERIOD = "epochsink.orphan-removal.grace-period-ms";
    public static final String MAX_SNAPSHOTS = "epochsink.expiry.max-snapshots";
    public static final String HISTORY_RETENTION = "epochsink.expiry.history-retention-ms";

    private TableSettings() {}

    public static Map<String, String> drawProperties(Scheduler scheduler) {
        Map<String, String> properties = new TreeMap<>();
        BiConsumer<String, List<?>> drawProperty = (key, values) ->
                properties.put(key, scheduler.drawElement(values).toString());
        drawProperty.accept(GRACE_PERIOD, List.of(2_000, 4_000, 10_000));
        drawProperty.accept(MAX_SNAPSHOTS, List.of(1, 3, 10));
        drawProperty.accept(HISTORY_RETENTION, List.of(0, 12_000));
        drawProperty.accept("epochsink.expiry.history-interval-ms", List.of(4_000));
        drawProperty.accept("epochsink.rewrite.interval-ms", List.of(200, 700, 3_000));
        drawProperty.accept("epochsink.rewrite.lease-commits", List.of(4, 15));
        drawProperty.accept("epochsink.rewrite.chain-snapshots", List.of(true, true, false));
        drawProperty.accept("epochsink.compaction.enabled", List.of(true, true, true, false));
        drawProperty.accept("epochsink.ledger-trimming.retention-ms", List.of(0, 12_000, 12_000));
        return properties;
    }

    public static Duration getGracePeriod(SimulatedTable table) {
        return Duration.ofMillis(
                getNumber(table, GRACE_PERIOD, Duration.ofDays(1).toMillis()));
    }

    static long getNumber(SimulatedTable table, String key, long defaultValue) {
        String value = table.getState().getVersion().properties().get(key);
        return value == null ? defaultValue : Long.parseLong(value);
    }
}
