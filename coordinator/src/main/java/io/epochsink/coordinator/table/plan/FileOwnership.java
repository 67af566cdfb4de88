package io.epochsink.coordinator.table.plan;

import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.v1.TableIdentity;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this table may delete the files that carry its UUID.
 *
 * <p>A copy that was registered from a table's metadata has the same UUID, and would take the original's later files for orphans. So
 * table properties name the owner, and a copy inherits them. A renamed table looks like a copy, until an operator changes them.
 */
final class FileOwnership {
    private static final String UUID_PROPERTY = "epochsink.owner.uuid";
    private static final String TABLE_PROPERTY = TableVersion.OWNER_TABLE_PROPERTY;
    private static final String CATALOG_PROPERTY = TableVersion.OWNER_CATALOG_PROPERTY;
    private static final String CLUSTER_PROPERTY = "epochsink.owner.cluster";
    private static final String SUSPENSION_PROPERTY = "epochsink.metadata-deletion.suspended";

    private final PlannerContext context;
    private final TableJobs jobs;
    private final CallSlot lookup;
    /** The owner's name if an earlier release has written the table; null until it was looked up. */
    private @Nullable String presumedOwner;

    FileOwnership(PlannerContext context, TableJobs jobs) {
        this.context = context;
        this.jobs = jobs;
        lookup = new CallSlot(context, "look up the table that this one may be a copy of");
    }

    /** A catalog can change its address, and a cluster can lose its state. Only both together indicate another catalog. */
    static boolean isSameTable(TableIdentity first, TableIdentity second) {
        return first.getTable().equals(second.getTable())
                && (first.getCatalogId().equals(second.getCatalogId())
                        || first.getClusterUuid().equals(second.getClusterUuid()));
    }

    TableIdentity getIdentity() {
        return TableIdentity.newBuilder()
                .setTable(context.table())
                .setCatalogId(context.store().getCatalogId())
                .setClusterUuid(jobs.clusterUuid().get())
                .build();
    }

    void advanceState(TableView view) {
        if (findOwner(view.getVersion()).isEmpty() && lookup.isFree()) {
            lookup.startCall(
                    context.store().findTableOfLocation(view), table -> presumedOwner = table.orElse(context.table()));
        }
    }

    boolean isCopy(TableVersion version) {
        return findOwner(version)
                .filter(owner -> !isSameTable(owner, getIdentity()))
                .isPresent();
    }

    /** Returns why this table may delete no file; nothing if it is the owner. */
    Optional<String> findBlocker(TableVersion version) {
        TableIdentity owner = findOwner(version).orElse(null);
        TableIdentity own = getIdentity();
        if (owner == null) {
            return Optional.of(("It is not known yet whether the table is a copy. " + lookup.getError()).strip());
        }
        if (isSameTable(owner, own)) {
            return Optional.empty();
        }
        boolean hasSameName = owner.getTable().equals(own.getTable());
        return Optional.of(
                "The files belong to table %s%s, of which this may be a copy. If no other table uses them, as after a rename, set the table property %s to %s"
                        .formatted(
                                owner.getTable(),
                                hasSameName ? " of another catalog" : "",
                                hasSameName ? CATALOG_PROPERTY : TABLE_PROPERTY,
                                hasSameName ? own.getCatalogId() : own.getTable()));
    }

    /** Returns the values that the properties should have. */
    Map<String, String> planProperties(TableVersion base) {
        TableIdentity own = getIdentity();
        Map<String, String> properties = new HashMap<>(planMetadataDeletion(base));
        // The job records of a former catalog must still count after the owner has changed.
        properties.put(
                TableVersion.CATALOGS_PROPERTY,
                String.join(",", TableVersion.listCatalogs(base.properties(), own.getCatalogId())));
        findOwner(base)
                .map(owner -> isSameTable(owner, own) ? own : owner)
                .ifPresent(owner -> properties.putAll(Map.of(
                        UUID_PROPERTY, base.uuid(),
                        TABLE_PROPERTY, owner.getTable(),
                        CATALOG_PROPERTY, owner.getCatalogId(),
                        CLUSTER_PROPERTY, owner.getClusterUuid())));
        return properties;
    }

    /**
     * Suspends the catalog's deletion of metadata files while this table is not the owner. The metadata log of a copy starts
     * with the owner's files, so the copy's commits would make the catalog delete the owner's current one.
     */
    private Map<String, String> planMetadataDeletion(TableVersion base) {
        boolean isOwner = findBlocker(base).isEmpty();
        String enabledProperty = isOwner ? DeletionRule.DELETE_METADATA_PROPERTY : SUSPENSION_PROPERTY;
        String disabledProperty = isOwner ? SUSPENSION_PROPERTY : DeletionRule.DELETE_METADATA_PROPERTY;
        return Boolean.parseBoolean(base.properties().get(disabledProperty))
                ? Map.of(enabledProperty, "true", disabledProperty, "false")
                : Map.of();
    }

    private Optional<TableIdentity> findOwner(TableVersion version) {
        // A table that was created with another's properties has its own UUID, and so its own files.
        Map<String, String> properties =
                version.properties().getOrDefault(UUID_PROPERTY, version.uuid()).equals(version.uuid())
                        ? version.properties()
                        : Map.of();
        TableIdentity own = getIdentity();
        return Optional.ofNullable(properties.get(TABLE_PROPERTY))
                .or(() ->
                        Optional.ofNullable(version.lastSequenceNumber().value() == 0 ? own.getTable() : presumedOwner))
                .map(table -> TableIdentity.newBuilder()
                        .setTable(table.strip())
                        .setCatalogId(properties
                                .getOrDefault(CATALOG_PROPERTY, own.getCatalogId())
                                .strip())
                        .setClusterUuid(properties.getOrDefault(CLUSTER_PROPERTY, own.getClusterUuid()))
                        .build());
    }
}
