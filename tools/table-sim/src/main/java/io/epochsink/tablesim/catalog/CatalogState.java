package io.epochsink.tablesim.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.tablesim.control.Simulation;
import io.epochsink.tablesim.http.Json;
import io.epochsink.tablesim.store.ObjectStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.jspecify.annotations.Nullable;

/** The namespaces and tables, in memory and as records in the object store. Reads take no lock. */
final class CatalogState {
    private static final String NAMESPACE_PREFIX = "_catalog/namespaces/";
    private static final String TABLE_PREFIX = "_catalog/tables/";

    private final ObjectStore store;
    private final StoreFileIo fileIo;
    private final LaggingReplica replica = new LaggingReplica();
    private final Map<Namespace, Map<String, String>> namespaces = new ConcurrentHashMap<>();
    private final Map<TableIdentifier, TableEntry> tables = new ConcurrentHashMap<>();

    record NamespaceRecord(List<String> levels, Map<String, String> properties) {}

    /** The store key does not depend on the name of the table, which makes a rename one atomic write. */
    private record TableEntry(String storeKey, TableVersion version) {}

    CatalogState(ObjectStore store, @Nullable ExternalStore externalStore) {
        this.store = store;
        this.fileIo = new StoreFileIo(store, externalStore);
        for (String key : store.listObjects(NAMESPACE_PREFIX).keySet()) {
            NamespaceRecord record = Json.parse(store.readBytes(key).orElseThrow(), NamespaceRecord.class);
            namespaces.put(toNamespace(record.levels()), record.properties());
        }
        for (String key : store.listObjects(TABLE_PREFIX).keySet()) {
            TableVersion.Pointer pointer = Json.parse(store.readBytes(key).orElseThrow(), TableVersion.Pointer.class);
            TableVersion version =
                    TableVersion.create(pointer, new String(fileIo.readFile(pointer.metadataLocation()), UTF_8));
            tables.put(
                    TableIdentifier.of(toNamespace(pointer.namespace()), pointer.name()), new TableEntry(key, version));
        }
    }

    StoreFileIo getFileIo() {
        return fileIo;
    }

    Set<Namespace> getNamespaces() {
        return Set.copyOf(namespaces.keySet());
    }

    Map<String, String> getNamespaceProperties(Namespace namespace) {
        Map<String, String> properties = namespaces.get(namespace);
        if (properties == null) {
            throw new NoSuchNamespaceException("Namespace does not exist: %s", namespace);
        }
        // Iceberg probes the map for a null key, which an immutable map rejects.
        return new HashMap<>(properties);
    }

    synchronized void createNamespace(Namespace namespace, Map<String, String> properties) {
        if (namespaces.containsKey(namespace)) {
            throw new AlreadyExistsException("Namespace already exists: %s", namespace);
        }
        writeNamespace(namespace, properties);
    }

    synchronized void updateNamespace(Namespace namespace, Consumer<Map<String, String>> update) {
        Map<String, String> properties = new HashMap<>(getNamespaceProperties(namespace));
        update.accept(properties);
        writeNamespace(namespace, properties);
    }

    synchronized boolean dropNamespace(Namespace namespace) {
        if (!namespaces.containsKey(namespace)) {
            return false;
        }
        if (!listTables(namespace).isEmpty()) {
            throw new NamespaceNotEmptyException("Namespace %s is not empty", namespace);
        }
        store.deleteObjects(List.of(getNamespaceKey(namespace)));
        namespaces.remove(namespace);
        return true;
    }

    List<TableIdentifier> listTables(Namespace namespace) {
        getNamespaceProperties(namespace);
        return tables.keySet().stream()
                .filter(table -> table.namespace().equals(namespace))
                .sorted(Comparator.comparing(TableIdentifier::name))
                .toList();
    }

    @Nullable
    TableVersion findTable(TableIdentifier table) {
        TableEntry entry = tables.get(table);
        return entry == null ? null : entry.version();
    }

    TableVersion getTable(TableIdentifier table) {
        return getEntry(table).version();
    }

    TableVersion getStaleTable(TableIdentifier table) {
        return replica.findVersion(table).orElseGet(() -> getTable(table));
    }

    Optional<TableVersion.Pointer> findPointerOfCall(long callId) {
        return tables.values().stream()
                .map(entry -> entry.version().pointer())
                .filter(pointer -> pointer.callId() == callId)
                .findFirst();
    }

    /** Returns the version that follows {@code base}, without storing it. */
    static TableVersion createVersion(
            TableIdentifier table,
            @Nullable TableVersion base,
            String tableLocation,
            String metadataJson,
            long callId) {
        long version = base == null ? 0 : base.pointer().version() + 1;
        String location = "%s/metadata/%05d-%s.metadata.json".formatted(tableLocation, version, UUID.randomUUID());
        return TableVersion.create(createPointer(table, location, version, callId, 0), metadataJson);
    }

    /** Writes {@code metadata} and makes it current, provided that the table is still at {@code base}. */
    TableVersion swapTable(TableIdentifier table, @Nullable TableVersion base, TableMetadata metadata, long callId) {
        String json = TableMetadataParser.toJson(metadata);
        TableVersion next = createVersion(table, base, metadata.location(), json, callId);
        String location = next.pointer().metadataLocation();
        fileIo.writeFile(location, json.getBytes(UTF_8));
        try {
            next = publishVersion(table, base, next);
        } catch (CommitFailedException | NoSuchNamespaceException e) {
            fileIo.deleteFile(location);
            throw e;
        }
        CatalogUtil.deleteRemovedMetadataFiles(fileIo, base == null ? null : base.metadata(), next.metadata());
        return next;
    }

    /** Makes a metadata file that this catalog wrote the current one of a new table, as a restore from a backup does. */
    synchronized void registerTable(TableIdentifier table, String location) {
        if (tables.containsKey(table)) {
            throw new AlreadyExistsException("Table already exists: %s", table);
        }
        long version = Long.parseLong(location.replaceFirst(".*/([0-9]+)-[^/]*", "$1"));
        publishVersion(
                table,
                null,
                TableVersion.create(
                        createPointer(table, location, version, BackingCatalog.NO_CALL_ID, 0),
                        new String(fileIo.readFile(location), UTF_8)));
    }

    synchronized @Nullable TableVersion dropTable(TableIdentifier table) {
        TableEntry entry = tables.get(table);
        if (entry == null) {
            return null;
        }
        store.deleteObjects(List.of(entry.storeKey()));
        tables.remove(table);
        return entry.version();
    }

    synchronized void renameTable(TableIdentifier source, TableIdentifier destination) {
        TableEntry entry = getEntry(source);
        getNamespaceProperties(destination.namespace());
        if (tables.containsKey(destination)) {
            throw new AlreadyExistsException("Table already exists: %s", destination);
        }
        writeTable(
                destination,
                entry.storeKey(),
                entry.version(),
                entry.version().pointer().appliedAtMicros());
        tables.remove(source);
    }

    private synchronized TableVersion publishVersion(
            TableIdentifier table, @Nullable TableVersion base, TableVersion next) {
        getNamespaceProperties(table.namespace());
        TableEntry current = tables.get(table);
        if (!Objects.equals(
                current == null ? null : current.version().pointer(), base == null ? null : base.pointer())) {
            throw new CommitFailedException("Table %s changed concurrently", table);
        }
        return writeTable(
                table,
                current == null ? TABLE_PREFIX + UUID.randomUUID() : current.storeKey(),
                next,
                Simulation.getTimeMicros());
    }

    private TableVersion writeTable(
            TableIdentifier table, String storeKey, TableVersion version, long appliedAtMicros) {
        TableVersion.Pointer pointer = version.pointer();
        TableVersion stored = version.withPointer(
                createPointer(table, pointer.metadataLocation(), pointer.version(), pointer.callId(), appliedAtMicros));
        store.putObject(storeKey, Json.serialize(stored.pointer()));
        tables.put(table, new TableEntry(storeKey, stored));
        replica.addVersion(table, stored);
        return stored;
    }

    private TableEntry getEntry(TableIdentifier table) {
        TableEntry entry = tables.get(table);
        if (entry == null) {
            throw new NoSuchTableException("Table does not exist: %s", table);
        }
        return entry;
    }

    private void writeNamespace(Namespace namespace, Map<String, String> properties) {
        store.putObject(
                getNamespaceKey(namespace),
                Json.serialize(new NamespaceRecord(List.of(namespace.levels()), properties)));
        namespaces.put(namespace, Map.copyOf(properties));
    }

    private static TableVersion.Pointer createPointer(
            TableIdentifier table, String location, long version, long callId, long appliedAtMicros) {
        return new TableVersion.Pointer(
                List.of(table.namespace().levels()), table.name(), location, version, callId, appliedAtMicros);
    }

    private static String getNamespaceKey(Namespace namespace) {
        return NAMESPACE_PREFIX + String.join("\0", namespace.levels());
    }

    private static Namespace toNamespace(List<String> levels) {
        return Namespace.of(levels.toArray(String[]::new));
    }
}
