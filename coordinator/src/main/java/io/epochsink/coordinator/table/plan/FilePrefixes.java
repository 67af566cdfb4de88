package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Sets;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The prefixes under which the table has ever had files. They are recorded in its ledger, so that they outlive a change of
 * its directories, a failover and a restore of the catalog.
 */
final class FilePrefixes {
    private final PlannerContext context;
    private final CallSlot calls;
    private final Set<String> unrecorded = new TreeSet<>();
    private Set<String> recorded = Set.of();
    private @Nullable String locations;

    FilePrefixes(PlannerContext context) {
        this.context = context;
        calls = new CallSlot(context, "record the table's directories");
    }

    /** Reads the records again after {@code refreshInterval}, because an operator can delete one. */
    void advanceState(TableView view, Duration refreshInterval, boolean isOwner) {
        if (!calls.isFree()) {
            return;
        }
        if (!view.getVersion().locations().equals(locations)) {
            locations = view.getVersion().locations();
            // The ledger directory may have changed too.
            unrecorded.addAll(recorded);
            unrecorded.addAll(context.store().getFilePrefixes(view));
        }
        if (!unrecorded.isEmpty() || calls.isDue(refreshInterval)) {
            Set<String> required =
                    new TreeSet<>(Sets.union(unrecorded, context.store().getFilePrefixes(view)));
            calls.startCall(context.store().recordFilePrefixes(view, required, isOwner), all -> {
                recorded = all;
                unrecorded.removeAll(all);
            });
        }
    }

    void addPrefixes(Set<String> prefixes) {
        unrecorded.addAll(Sets.difference(prefixes, recorded));
    }

    Set<String> getPrefixes(TableView view) {
        return new TreeSet<>(
                Sets.union(Sets.union(recorded, unrecorded), context.store().getFilePrefixes(view)));
    }

    String getError() {
        return calls.getError();
    }
}
