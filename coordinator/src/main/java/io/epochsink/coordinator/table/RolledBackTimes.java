package io.epochsink.coordinator.table;

import io.epochsink.coordinator.table.plan.CallSlot;
import io.epochsink.coordinator.table.plan.PlannerContext;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import org.jspecify.annotations.Nullable;

/**
 * Removes the table's source time and saved-through time from its properties, which survive a rollback of their rows. No
 * request does that, because each moves {@code main}, and so waits for the operator.
 */
final class RolledBackTimes {
    private final TableStore store;
    private final CallSlot calls;
    private @Nullable TableView clearedView;

    RolledBackTimes(PlannerContext context, TableStore store) {
        this.store = store;
        calls = new CallSlot(context, "remove the source time and the saved-through time after a rollback");
    }

    void startDueRemoval(TableView view) {
        boolean isDue = !view.equals(clearedView)
                && view.findVersion()
                        .filter(version ->
                                TableVersion.TIME_PROPERTIES.stream().anyMatch(version.properties()::containsKey))
                        .filter(TableVersion::awaitsRollbackRepair)
                        .isPresent();
        if (isDue && calls.isFree()) {
            calls.startCall(store.removeTableTimes(view), unused -> clearedView = view);
        }
    }
}
