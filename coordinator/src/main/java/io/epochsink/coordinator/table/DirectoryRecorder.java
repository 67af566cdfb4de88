package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.coordinator.table.plan.PlannerContext;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.TableView;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records each custom directory of a table in its ledger before a file is written there. Otherwise a second change of the
 * directory, or a restore of the catalog, could hide that file from orphan removal.
 */
final class DirectoryRecorder {
    private final MaintenanceStore store;
    private final CallSlot calls;
    private final Set<Set<String>> recorded = new HashSet<>();
    private final Map<Set<String>, TableView> unrecorded = new LinkedHashMap<>();
    private @Nullable TableView latestView;

    DirectoryRecorder(PlannerContext context) {
        store = context.store();
        calls = new CallSlot(context, "record the table's directories in its ledger");
    }

    void advanceState(TableView view) {
        if (!view.equals(latestView) && view.findVersion().isPresent()) {
            latestView = view;
            Set<String> directories = store.getCustomDirectories(view);
            if (!directories.isEmpty() && !recorded.contains(directories)) {
                // A later view may have a repaired ledger directory.
                unrecorded.put(directories, view);
            }
        }
        if (!unrecorded.isEmpty() && calls.isFree()) {
            Map.Entry<Set<String>, TableView> next =
                    unrecorded.entrySet().iterator().next();
            Set<String> directories = next.getKey();
            calls.startCall(store.recordCustomDirectories(next.getValue()), result -> {
                unrecorded.remove(directories);
                recorded.add(directories);
            });
        }
    }

    /** Returns whether the directories of every view so far are recorded. */
    boolean isComplete() {
        return unrecorded.isEmpty();
    }

    String getError() {
        return calls.getError();
    }
}
