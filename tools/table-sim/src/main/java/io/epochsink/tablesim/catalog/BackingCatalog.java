package io.epochsink.tablesim.catalog;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.BaseMetastoreCatalog;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.jspecify.annotations.Nullable;

/** Presents {@link CatalogState} to Iceberg's {@code CatalogHandlers}. An instance serves one request. */
final class BackingCatalog extends BaseMetastoreCatalog implements SupportsNamespaces {
    static final long NO_CALL_ID = -1;

    private final CatalogState state;
    private final long callId;
    private final boolean dryRun;
    private @Nullable TableVersion committedVersion;

    /** With {@code dryRun}, a commit is validated and computed, but not stored. */
    BackingCatalog(CatalogState state, long callId, boolean dryRun) {
        this.state = state;
        this.callId = callId;
        this.dryRun = dryRun;
    }

    /** Returns the version that this request committed, or null if it changed nothing. */
    @Nullable
    TableVersion getCommittedVersion() {
        return committedVersion;
    }

    @Override
    public String name() {
        return "table-sim";
    }

    @Override
    public Table loadTable(TableIdentifier table) {
        return new BaseTable(new Operations(table, state.getTable(table)), table.toString());
    }

    @Override
    protected TableOperations newTableOps(TableIdentifier table) {
        return new Operations(table, state.findTable(table));
    }

    @Override
    protected String defaultWarehouseLocation(TableIdentifier table) {
        return CatalogHandler.WAREHOUSE_LOCATION + "/"
                + String.join("/", table.namespace().levels()) + "/" + table.name();
    }

    @Override
    public List<TableIdentifier> listTables(Namespace namespace) {
        return state.listTables(namespace);
    }

    @Override
    public boolean dropTable(TableIdentifier table, boolean purge) {
        TableVersion dropped = state.dropTable(table);
        if (dropped != null && purge) {
            CatalogUtil.dropTableData(state.getFileIo(), dropped.metadata());
        }
        return dropped != null;
    }

    @Override
    public void renameTable(TableIdentifier source, TableIdentifier destination) {
        state.renameTable(source, destination);
    }

    @Override
    public void createNamespace(Namespace namespace, Map<String, String> properties) {
        state.createNamespace(namespace, properties);
    }

    @Override
    public List<Namespace> listNamespaces(Namespace parent) {
        int depth = parent.length();
        List<Namespace> children = state.getNamespaces().stream()
                .filter(namespace -> namespace.length() > depth
                        && Arrays.equals(namespace.levels(), 0, depth, parent.levels(), 0, depth))
                .map(namespace -> Namespace.of(Arrays.copyOf(namespace.levels(), depth + 1)))
                .distinct()
                .sorted(Comparator.comparing(Namespace::toString))
                .toList();
        if (children.isEmpty() && !parent.isEmpty()) {
            state.getNamespaceProperties(parent);
        }
        return children;
    }

    @Override
    public Map<String, String> loadNamespaceMetadata(Namespace namespace) {
        return state.getNamespaceProperties(namespace);
    }

    @Override
    public boolean dropNamespace(Namespace namespace) {
        return state.dropNamespace(namespace);
    }

    @Override
    public boolean setProperties(Namespace namespace, Map<String, String> properties) {
        state.updateNamespace(namespace, current -> current.putAll(properties));
        return true;
    }

    @Override
    public boolean removeProperties(Namespace namespace, Set<String> names) {
        state.updateNamespace(namespace, current -> current.keySet().removeAll(names));
        return true;
    }

    private final class Operations implements TableOperations {
        private final TableIdentifier table;
        private @Nullable TableVersion version;

        Operations(TableIdentifier table, @Nullable TableVersion version) {
            this.table = table;
            this.version = version;
        }

        @Override
        public @Nullable TableMetadata current() {
            return version == null ? null : version.metadata();
        }

        @Override
        public TableMetadata refresh() {
            version = state.getTable(table);
            return version.metadata();
        }

        @Override
        public void commit(@Nullable TableMetadata base, TableMetadata metadata) {
            TableVersion baseVersion = base == null ? null : version;
            version = dryRun
                    ? CatalogState.createVersion(
                            table, baseVersion, metadata.location(), TableMetadataParser.toJson(metadata), callId)
                    : state.swapTable(table, baseVersion, metadata, callId);
            committedVersion = version;
        }

        @Override
        public FileIO io() {
            return state.getFileIo();
        }

        @Override
        public String metadataFileLocation(String fileName) {
            return requireNonNull(current()).location() + "/metadata/" + fileName;
        }

        @Override
        public LocationProvider locationProvider() {
            TableMetadata metadata = requireNonNull(current());
            return LocationProviders.locationsFor(metadata.location(), metadata.properties());
        }
    }
}
