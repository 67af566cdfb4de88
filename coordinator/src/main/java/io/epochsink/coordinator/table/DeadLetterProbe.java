package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.time.Duration;

/**
 * Finds, once in a term, whether the dead-letter table has rows that no watermark of the main table shows. It keeps those of a
 * dropped or restored main table, and only its maintenance erases them after a delete.
 */
final class DeadLetterProbe {
    /** Keeps the load out of a failover, in which the catalog receives those of all tables. */
    private static final Duration DELAY = Duration.ofSeconds(10);

    private static final ExponentialBackoff BACKOFF = new ExponentialBackoff(DELAY, Duration.ofMinutes(10));

    private final CommitContext context;
    private final CallSlot loads;
    private final long startNanos;
    private boolean isLoaded;
    private boolean hasSnapshots;

    /** {@code context} is that of the main table. */
    DeadLetterProbe(CommitContext context) {
        this.context = context;
        loads = new CallSlot(context.createPlannerContext(), "load the dead-letter table", BACKOFF);
        startNanos = context.loop.getNanoTime();
    }

    /** Returns false until the table is loaded. The committer's periodic loads repeat this call, so it arms no timer. */
    boolean pollSnapshots() {
        TableView view = context.loader.getView();
        if (!isLoaded
                && context.loop.getElapsed(startNanos).compareTo(DELAY) >= 0
                && view != null
                && view.findVersion()
                        .filter(version -> version.properties().containsKey(TableVersion.DEAD_LETTER_PROPERTY))
                        .isPresent()
                && loads.isFree()) {
            loads.startCall(context.store.hasDeadLetterSnapshots(), result -> {
                isLoaded = true;
                hasSnapshots = result;
            });
        }
        return hasSnapshots;
    }
}
