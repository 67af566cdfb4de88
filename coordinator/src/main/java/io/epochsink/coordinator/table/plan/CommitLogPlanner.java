package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Comparators;
import io.epochsink.table.api.CommitLogStore;
import io.epochsink.table.api.MaintenanceSettings;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Stores a segment of the commit log for each interval in which the table's files change, and publishes it with the next request.
 * The request is pinned to a version that names the segment's predecessor, so the table decides between the segments of two committers.
 */
final class CommitLogPlanner {
    /** After this many failures in a row, a missing or damaged file is taken for permanent. They take about 6 s. */
    private static final int FAILURES_BEFORE_GAP = 5;

    /** The predecessor's interval began at an unknown time. The delay keeps the first segment out of the failover. */
    private static final Duration MAX_FIRST_DELAY = Duration.ofSeconds(10);

    /** Values of {@link CommitLogStore#PROPERTY}. */
    private record Publication(String previous, String next) {}

    private final PlannerContext context;
    private final CallSlot writes;
    private final CallSlot trims;

    private @Nullable CommitLogStore store;
    private @Nullable TableView observedView;
    /** When the first change that is in no stored segment was seen. */
    private OptionalLong changeNanos = OptionalLong.empty();

    private boolean hasWritten;
    private @Nullable Publication publication;

    CommitLogPlanner(PlannerContext context) {
        this.context = context;
        writes = new CallSlot(context, "write the commit log");
        trims = new CallSlot(context, "trim the commit log");
    }

    void advanceState(TableView view, MaintenanceSettings settings) {
        if (store == null) {
            store = context.store().findCommitLogStore().orElse(null);
        }
        if (store == null || !settings.isCommitLogActive()) {
            return;
        }
        if (!view.equals(observedView) && store.observeView(view) && changeNanos.isEmpty()) {
            changeNanos = OptionalLong.of(context.loop().getNanoTime());
        }
        observedView = view;
        String published = getProperty(view.getVersion());
        if (publication != null && !publication.previous().equals(published)) {
            if (!publication.next().equals(published)) {
                // The segment of another committer was published, and may cover less.
                changeNanos = OptionalLong.of(context.loop().getNanoTime());
            }
            publication = null;
        }
        Duration interval = settings.commitLog().interval();
        // An operator can still undo such a rollback, and streams then continue.
        if (publication == null
                && !view.getVersion().awaitsRollbackRepair()
                && writes.isFree()
                && (writes.getFailureCount() > 0 || isSegmentDue(interval, published))) {
            changeNanos = OptionalLong.empty();
            hasWritten = true;
            writes.startCall(
                    store.writeSegment(view, interval, writes.getFailureCount() >= FAILURES_BEFORE_GAP),
                    value -> publication =
                            value.map(next -> new Publication(published, next)).orElse(null));
        }
    }

    /** The log references the table's files for as long as orphan removal spares them, which is one grace period. */
    void trimLog(TableView view, MaintenanceSettings.Cleanup settings) {
        if (store != null
                && settings.removesOrphans()
                && !getProperty(view.getVersion()).isEmpty()
                && trims.isDue(settings.getCheckInterval())) {
            long cutoffMillis = context.loop().getUnixMillis()
                    - settings.gracePeriod().toMillis()
                    - settings.getCheckInterval().toMillis();
            trims.startCall(store.trimSegments(view, cutoffMillis), deletedCount -> {});
        }
    }

    Map<String, String> planProperties(TableVersion base) {
        return publication != null && publication.previous().equals(getProperty(base))
                ? Map.of(CommitLogStore.PROPERTY, publication.next())
                : Map.of();
    }

    String getError() {
        return writes.getError().isEmpty() ? trims.getError() : writes.getError();
    }

    /** The delay is a twentieth short of {@code interval}, so that the commits until then fit into one snapshot of the log. */
    private boolean isSegmentDue(Duration interval, String published) {
        Duration delay = interval.minus(interval.dividedBy(20));
        return changeNanos.isPresent()
                && context.alarm()
                        .checkOrArmTimeout(
                                changeNanos.getAsLong(),
                                hasWritten || published.isEmpty() ? delay : Comparators.min(delay, MAX_FIRST_DELAY));
    }

    private static String getProperty(TableVersion version) {
        return version.properties().getOrDefault(CommitLogStore.PROPERTY, "");
    }
}
