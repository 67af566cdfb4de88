package io.epochsink.simulation.store;

/** An optional feature of Iceberg's commit protocol that a catalog lacks. */
public enum CatalogLimitation {
    REFUSES_SEVERAL_SNAPSHOTS,
    REFUSES_SNAPSHOT_REMOVAL,
    IGNORES_SNAPSHOT_REMOVAL,
    REFUSES_TAGS,
    IGNORES_TAGS,
    REFUSES_SCHEMA_CHANGES,
    /** Loads return only the head of {@code main}, while the catalog retains earlier snapshots by itself. */
    HIDES_HISTORY;

    boolean refusesRequest(SimulatedRequest request) {
        return switch (this) {
            case REFUSES_SEVERAL_SNAPSHOTS -> request.snapshots().size() > 1;
            case REFUSES_SNAPSHOT_REMOVAL -> !request.expiredSnapshotIds().isEmpty();
            case REFUSES_SCHEMA_CHANGES -> request.changesSchema();
            case REFUSES_TAGS -> request.references().keySet().stream().anyMatch(name -> !name.equals(TableState.MAIN));
            case IGNORES_SNAPSHOT_REMOVAL, IGNORES_TAGS, HIDES_HISTORY -> false;
        };
    }
}
