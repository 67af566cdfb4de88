package io.epochsink.simulation.check;

import io.epochsink.simulation.store.CatalogLimitation;
import io.epochsink.simulation.store.SimulatedTable;
import io.epochsink.simulation.store.TableState;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.SnapshotInfo.Origin;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.api.TableVersion;
import java.util.List;
import java.util.Optional;

/** The garbage that one table has at one moment, all of which its maintenance must remove once the faults have ended. */
final class MaintenanceBacklog {
    private final TablePair tables;
    private final SimulatedTable table;
    private final DeletionChecker deletions;
    private final TableVersion initialVersion;
    private final List<String> orphans;

    MaintenanceBacklog(TablePair tables, SimulatedTable table, DeletionChecker deletions) {
        this.tables = tables;
        this.table = table;
        this.deletions = deletions;
        initialVersion = table.getState().getVersion();
        orphans = tables.objects()
                .listFiles("", "")
                .filter(file -> file.tableUuid().equals(table.getName())
                        && !deletions.isReferenced(file.location())
                        && becomesDeletable(file))
                .map(StoredFile::location)
                .toList();
    }

    /** Describes some of the work that remains. */
    Optional<String> findRemainingWork() {
        if (tables.isRolledBack() || table.hasLimitation(CatalogLimitation.HIDES_HISTORY)) {
            return Optional.empty();
        }
        return orphans.stream()
                .filter(location -> tables.objects().hasObject(location) && !deletions.isReferenced(location))
                .findFirst()
                .map(location -> "keeps the orphan " + location)
                .or(this::findUnexpiredSnapshot)
                .or(this::findGuardWithRows)
                .map(work -> "table " + table.getName() + " " + work);
    }

    /** Commits to the main table go on. The dead-letter table's may have ended, so it keeps the metadata that a further commit could add, but no rows. */
    private boolean becomesDeletable(StoredFile file) {
        if (file.kind() instanceof StoredFile.MetadataFile metadata) {
            // After a restore, a lost version can have the number of one that is in the log.
            boolean isSuperseded = table.equals(tables.main())
                    || metadata.version()
                            <= table.getState().getVersionNumber()
                                    - initialVersion.metadataLog().size();
            return isSuperseded
                    && initialVersion.firstCommitUnixMillis() > 0
                    && file.modifiedAt().toEpochMilli() > initialVersion.firstCommitUnixMillis();
        }
        if (table.equals(tables.main()) || file.kind() instanceof StoredFile.RewriteFile) {
            return true;
        }
        if (file.kind() instanceof StoredFile.EpochFile || file.kind() instanceof StoredFile.CopiedFile) {
            return initialVersion.firstCommitUnixMillis() > 0;
        }
        return file.kind() instanceof StoredFile.RequestFile requestFile
                && requestFile.maxBaseSequenceNumber()
                        < initialVersion.lastSequenceNumber().value();
    }

    /** Without the guard tag, another client's snapshot keeps all later ones, because their expiry would leave a gap. */
    private Optional<String> findUnexpiredSnapshot() {
        if (!table.equals(tables.main())
                || lacksTags()
                || table.hasLimitation(
                        CatalogLimitation.REFUSES_SNAPSHOT_REMOVAL, CatalogLimitation.IGNORES_SNAPSHOT_REMOVAL)) {
            return Optional.empty();
        }
        TableState state = table.getState();
        return state.getSnapshots().values().stream()
                .filter(snapshot -> snapshot.origin() != Origin.EXTERNAL
                        && initialVersion.snapshots().containsKey(snapshot.id()))
                .filter(snapshot -> state.getVersion().references().values().stream()
                        .noneMatch(reference -> reference.snapshotId() == snapshot.id()))
                .findFirst()
                .map(snapshot -> "does not expire snapshot " + snapshot.id());
    }

    private Optional<String> findGuardWithRows() {
        return table.getState()
                .findSnapshot(CommitIntent.GuardTag.TAG)
                .filter(snapshot -> !lacksTags() && !snapshot.manifests().isEmpty())
                .map(snapshot -> "has a guard tag that pins rows");
    }

    private boolean lacksTags() {
        return table.hasLimitation(CatalogLimitation.REFUSES_TAGS, CatalogLimitation.IGNORES_TAGS);
    }
}
