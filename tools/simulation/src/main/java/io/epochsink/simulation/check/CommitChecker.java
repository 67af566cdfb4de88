package io.epochsink.simulation.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.store.SimulatedRequest;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.store.Snapshot;
import io.epochsink.simulation.store.TableListener;
import io.epochsink.simulation.store.TableState;
import io.epochsink.table.api.SnapshotInfo.Origin;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Checks each request of the product that a table applies: its files, its rewrites and the snapshots that it expires. */
final class CommitChecker implements TableListener {
    private final Scheduler scheduler;
    private final SimulatedTable table;
    private final Set<String> deletedLocations = new HashSet<>();
    /** The references that a request of the product has removed, by the id of their snapshots. */
    private final SetMultimap<Long, String> removedReferences = HashMultimap.create();

    CommitChecker(Scheduler scheduler, SimulatedTable table) {
        this.scheduler = scheduler;
        this.table = table;
    }

    @Override
    public void onDeletion(List<String> locations) {
        deletedLocations.addAll(locations);
    }

    @Override
    public void onRequestApplied(SimulatedRequest request) {
        request.snapshots().stream()
                .flatMap(Snapshot::streamLocations)
                .filter(deletedLocations::contains)
                .forEach(location -> reportRequest("adds the deleted file " + location));
        for (Snapshot rewrite : request.rewriteSnapshots()) {
            scheduler.countBranch("rewrite applied");
            long[] expectedRowIds = requireNonNull(rewrite.parent()).scanRowIds();
            long[] rowIds = rewrite.scanRowIds();
            if (!Arrays.equals(rowIds, expectedRowIds)) {
                reportRequest("rewrites " + expectedRowIds.length + " rows to " + rowIds.length + " other rows");
            }
        }
        request.snapshots().stream()
                .filter(snapshot -> snapshot.origin() == Origin.RESTORED_COPY)
                .forEach(copy -> checkRestoration(request, copy));
        if (!request.expiredSnapshotIds().isEmpty()) {
            scheduler.countBranch("snapshots expired");
            request.expiredSnapshotIds()
                    .forEach(id -> checkExpiry(
                            request.base(),
                            requireNonNull(request.base().getSnapshots().get(id))));
            checkAncestry(request);
            table.getState().getVersion().references().forEach((name, reference) -> {
                if (request.expiredSnapshotIds().contains(reference.snapshotId())) {
                    removedReferences.put(reference.snapshotId(), name);
                }
            });
        }
    }

    private void checkRestoration(SimulatedRequest request, Snapshot copy) {
        scheduler.countBranch("reference restored");
        request.references().forEach((name, reference) -> {
            if (reference.snapshotId() == copy.id()
                    && !removedReferences.containsEntry(
                            requireNonNull(copy.parent()).id(), name)) {
                reportRequest("restores " + name + ", which another client dropped");
            }
        });
    }

    /** A request cannot know of references that were created after {@code base}. */
    private void checkExpiry(TableState base, Snapshot expired) {
        Snapshot head = base.findSnapshot(TableState.MAIN).orElseThrow();
        long retentionMillis = TableSettings.getNumber(
                table, TableSettings.HISTORY_RETENTION, Duration.ofDays(1).toMillis());
        if (expired.origin() == Origin.EXTERNAL) {
            reportRequest("expires another client's snapshot " + expired.id());
        } else if (base.getVersion().references().values().stream()
                .anyMatch(reference -> reference.snapshotId() == expired.id())) {
            reportRequest("expires snapshot " + expired.id() + ", which has a tag or branch");
        } else if (expired.origin() == Origin.OWN
                && retentionMillis > 0
                && head.timestampMillis() - expired.timestampMillis() < retentionMillis
                && head.streamAncestors().noneMatch(ancestor -> ancestor.id() == expired.id())) {
            reportRequest("expires snapshot " + expired.id() + ", which is needed to undo a rollback");
        }
    }

    /** In a table with one reference, Iceberg up to 1.9 deletes the live files that snapshots before a gap added. */
    private void checkAncestry(SimulatedRequest request) {
        TableState base = request.base();
        Predicate<Snapshot> isExpired = snapshot -> request.expiredSnapshotIds().contains(snapshot.id());
        if (base.getVersion().references().size() == 1
                && !base.findSnapshot(TableState.MAIN)
                        .orElseThrow()
                        .streamAncestors()
                        .takeWhile(ancestor -> base.getSnapshots().containsKey(ancestor.id()))
                        .dropWhile(isExpired.negate())
                        .allMatch(isExpired)) {
            reportRequest("leaves a gap in the ancestry of the only reference");
        }
    }

    private void reportRequest(String violation) {
        scheduler.reportViolation("A request to table " + table.getName() + " " + violation);
    }
}
