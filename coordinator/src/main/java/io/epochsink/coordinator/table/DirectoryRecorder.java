package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.coordinator.table.plan.PlannerContext;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.MaintenanceStore.DirectoryOwner;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Records each custom directory of a table in its ledger before a file is written there. Otherwise a second change of the
 * directory, or a restore of the catalog, could hide that file from orphan removal.
 */
final class DirectoryRecorder {
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(100), Duration.ofSeconds(1));

    private final MaintenanceStore store;
    private final PendingRecord own;
    /** Nothing waits for it, because an outage of the dead-letter table must not delay this one. */
    private final PendingRecord linked;

    private @Nullable TableView latestView;

    /** The prefixes of all views so far go to the ledger of the latest, whose directory an operator may have corrected. */
    private final class PendingRecord {
        final DirectoryOwner owner;
        final CallSlot calls;
        final Set<String> knownPrefixes = new HashSet<>();
        final Set<String> unrecordedPrefixes = new TreeSet<>();

        PendingRecord(DirectoryOwner owner, CallSlot calls) {
            this.owner = owner;
            this.calls = calls;
        }

        void addPrefixes(TableView view) {
            store.getCustomPrefixes(view, owner).stream()
                    .filter(knownPrefixes::add)
                    .forEach(unrecordedPrefixes::add);
        }

        void startDueCall(TableView view) {
            if (!unrecordedPrefixes.isEmpty() && calls.isFree()) {
                Set<String> prefixes = new TreeSet<>(unrecordedPrefixes);
                calls.startCall(
                        store.recordCustomPrefixes(view, owner, prefixes),
                        result -> unrecordedPrefixes.removeAll(prefixes));
            }
        }
    }

    DirectoryRecorder(PlannerContext context) {
        store = context.store();
        own = new PendingRecord(
                DirectoryOwner.TABLE, new CallSlot(context, "record the table's directories in its ledger", BACKOFF));
        linked = new PendingRecord(
                DirectoryOwner.LINKED_DEAD_LETTER_TABLE,
                new CallSlot(context, "record the directories of the dead-letter table"));
    }

    void advanceState(TableView view) {
        if (view.findVersion().isEmpty()) {
            return;
        }
        for (PendingRecord pending : List.of(own, linked)) {
            // A table that was created again has another ledger.
            if (latestView != null
                    && !latestView.getVersion().uuid().equals(view.getVersion().uuid())) {
                pending.knownPrefixes.clear();
            }
            if (!view.equals(latestView)) {
                pending.addPrefixes(view);
            }
            pending.startDueCall(view);
        }
        latestView = view;
    }

    /** Returns whether the table's own directories in every view so far are recorded. */
    boolean isComplete() {
        return own.unrecordedPrefixes.isEmpty();
    }

    String getError() {
        return isComplete() ? "" : own.calls.getError();
    }
}
