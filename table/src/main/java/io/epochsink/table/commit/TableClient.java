package io.epochsink.table.commit;

import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StorageErrors;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.InvalidJobException;
import io.epochsink.table.api.TableView;
import io.epochsink.table.catalog.CatalogClient;
import io.epochsink.table.catalog.CatalogException;
import io.epochsink.table.catalog.CatalogTable;
import io.epochsink.table.catalog.StorageConfig;
import io.epochsink.table.definition.TableChecks;
import io.epochsink.table.definition.TableDefinition;
import io.epochsink.table.ledger.JobRecordStore;
import io.epochsink.table.metadata.AcceptedSnapshots;
import io.epochsink.table.metadata.EarlierSchemas;
import io.epochsink.table.metadata.JobWatermark;
import io.epochsink.table.metadata.Lineage;
import io.epochsink.table.metadata.MainHistory;
import io.epochsink.table.metadata.MainPosition;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.SnapshotPosition;
import io.epochsink.table.metadata.UnrecordedCherryPicks;
import io.epochsink.table.metadata.Witnesses;
import io.epochsink.table.v1.ManifestInfo;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;

/** Loads one table and sends requests to it. Methods are thread-safe and block. */
public final class TableClient {
    private static final int CONFLICT = 409;
    private static final Set<Integer> UNKNOWN_NAME_STATUSES = Set.of(400, 403, 422);
    private static final Pattern DEFAULT_LOCATION =
            Pattern.compile("[^/]/([\\w-]+)(?:\\.db)?/([\\w-]+?)(?:[-_][0-9a-f-]{32,36})?$");
    private static final Set<Integer> THROTTLING_STATUSES = Set.of(429, 503);

    private static final Set<Integer> REFUSAL_STATUSES = Set.of(400, 403, 405, 406, 422, 501);

    private final CatalogClient catalog;
    private final ObjectStorage storage;
    private final TableIdentifier identifier;
    private final ManifestLists manifestLists;
    private final MainObservations mainObservations;
    private final MainLocator mainLocator;
    private final EarlierSchemas earlierSchemas;
    /** The snapshots for which {@link #hasLiveFile} was false, so that no request reads manifests for them again. */
    private final Set<Long> unprovenSnapshotIds = ConcurrentHashMap.newKeySet();

    private volatile @Nullable Load lastLoad;

    private record Load(CatalogTable response, LoadedTable view) {}

    public TableClient(CatalogClient catalog, ObjectStorage storage, String table) {
        this.catalog = catalog;
        this.storage = storage;
        identifier = TableDefinition.parseIdentifier(table);
        earlierSchemas = new EarlierSchemas(storage);
        manifestLists = new ManifestLists(storage);
        mainObservations = new MainObservations(storage);
        mainLocator = new MainLocator(storage, mainObservations);
    }

    public String getName() {
        return identifier.toString();
    }

    public boolean hasRestCatalog() {
        return catalog.isRestCatalog();
    }

    public String getCatalogId() {
        return catalog.getId();
    }

    /** Catalogs put a table at {@code NAMESPACE/NAME} or {@code NAMESPACE.db/NAME}, and some append a UUID. */
    public Optional<String> findTableOfLocation(TableMetadata table) {
        Matcher location = DEFAULT_LOCATION.matcher(table.location());
        if (!location.find()) {
            return Optional.empty();
        }
        String[] levels = identifier.namespace().levels().clone();
        levels[levels.length - 1] = location.group(1);
        TableIdentifier candidate = TableIdentifier.of(Namespace.of(levels), location.group(2));
        // Some catalogs ignore letter case.
        if (candidate.toString().equalsIgnoreCase(getName())) {
            return Optional.of(getName());
        }
        try {
            return catalog.loadTable(candidate, null)
                    .filter(other -> other.metadata().uuid().equals(table.uuid()))
                    .map(other -> candidate.toString());
        } catch (CatalogException e) {
            if (UNKNOWN_NAME_STATUSES.contains(e.getHttpStatus())) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Returns a {@link LoadedTable} or a {@link MissingTable}; the same instance while the table is unchanged. */
    public TableView loadTable() {
        Load previous = lastLoad;
        Optional<CatalogTable> response = catalog.loadTable(identifier, previous == null ? null : previous.response());
        if (response.isEmpty()) {
            return new MissingTable(identifier.toString());
        }
        TableMetadata metadata = response.get().metadata();
        StorageConfig storageConfig = response.get().storageConfig();
        if (previous != null
                && isSameVersion(previous.response().metadata(), metadata)
                && previous.response().storageConfig().equals(storageConfig)) {
            return previous.view();
        }
        Lineage lineage = Lineage.readFrom(metadata);
        metadata = lineage.reserveSequenceNumbers(metadata);
        LoadedTable view = createView(metadata, storageConfig, lineage);
        if (OverwrittenAcceptance.isPresent(storage, view)) {
            view = createView(metadata, storageConfig, Lineage.EMPTY);
        }
        lastLoad = new Load(response.get(), view);
        return view;
    }

    /** Stores, on {@code executor}, what the loads have shown of other clients' moves of {@code main}. Only a committer calls it. */
    public void storeObservations(Executor executor) {
        mainObservations.startUpload(executor);
    }

    public JobRecordStore openJobRecords(LoadedTable view, Executor executor) {
        return JobRecordStore.open(storage, view.getLocations(), getName(), executor);
    }

    /** Returns the manifests of the head of {@code main}. */
    public List<ManifestInfo> readManifests(LoadedTable view) {
        return manifestLists.readHead(getName(), view.getMetadata());
    }

    /** Stores the manifest lists again that are missing and that this client has built. */
    public void restoreManifestLists(LoadedTable view) {
        view.getMetadata().snapshots().forEach(manifestLists::restoreList);
    }

    /** Throws {@link InvalidJobException} if no snapshot can be added to the table. */
    public RequestBuilder startRequest(LoadedTable base) {
        TableChecks.checkCommittable(base.getName(), base.getMetadata());
        return createBuilder(base, readManifests(base));
    }

    /** Starts a request that accepts another client's snapshot although it lacks files. Throws {@link InvalidJobException} if there is none with this id. */
    public RequestBuilder startAcceptance(LoadedTable base, long snapshotId) {
        TableChecks.checkCommittable(base.getName(), base.getMetadata());
        Set<Long> ids = AcceptedSnapshots.addId(base.getMetadata(), snapshotId);
        RequestBuilder request =
                createBuilder(base, manifestLists.readAcceptedHead(getName(), base.getMetadata(), ids));
        request.setProperty(AcceptedSnapshots.PROPERTY, AcceptedSnapshots.formatIds(ids));
        return request;
    }

    /** Starts a request that accepts {@code main} as it is. Throws {@link InvalidJobException} unless it was moved to {@code snapshotId}. */
    public RequestBuilder startRollbackAcceptance(LoadedTable base, long snapshotId) {
        RollbackAcceptance.checkTarget(base, snapshotId);
        RequestBuilder request = startRequest(base);
        new RollbackAcceptance(storage).addToRequest(request);
        return request;
    }

    private RequestBuilder createBuilder(LoadedTable base, List<ManifestInfo> manifests) {
        ClientMarkers markers = new ClientMarkers(base.getMetadata(), snapshot -> hasLiveFile(base, snapshot));
        RequestBuilder request =
                new RequestBuilder(base, manifests, manifestLists, markers, catalog.getCurrentTimeMillis());
        if (base.getLineage().equals(Lineage.EMPTY) && !base.listMissingEpochs().isEmpty()) {
            // The removal of the lineage is an acceptance too.
            new RollbackAcceptance(storage).addToRequest(request);
        }
        return request;
    }

    /** Returns whether the head of {@code base} has a file or manifest that {@code snapshot} added. */
    private boolean hasLiveFile(LoadedTable base, Snapshot snapshot) {
        try {
            if (!unprovenSnapshotIds.contains(snapshot.snapshotId())
                    && new Witnesses(List.of(SnapshotPosition.of(snapshot)))
                            .hasDescendant(storage, base.getMetadata().currentSnapshot())) {
                return true;
            }
        } catch (UncheckedIOException e) {
            // An archived manifest must not stop commits.
            if (!StorageErrors.isForbidden(e)) {
                throw e;
            }
        }
        unprovenSnapshotIds.add(snapshot.snapshotId());
        return false;
    }

    /** Has no effect if {@code main} has moved since {@code base}. */
    public void removeProperties(LoadedTable base, Set<String> keys) {
        TableMetadata metadata = base.getMetadata();
        SnapshotRef main = metadata.ref(SnapshotRef.MAIN_BRANCH);
        UpdateTableRequest request = new UpdateTableRequest(
                List.of(
                        new UpdateRequirement.AssertTableUUID(metadata.uuid()),
                        new UpdateRequirement.AssertRefSnapshotID(
                                SnapshotRef.MAIN_BRANCH, main == null ? null : main.snapshotId())),
                List.of(new MetadataUpdate.RemoveProperties(keys)));
        catalog.updateTable(identifier, request, metadata);
    }

    public CallOutcome sendRequest(PinnedRequest request) {
        try {
            catalog.updateTable(identifier, request.body(), request.base());
            return new CallOutcome.Acknowledged();
        } catch (CatalogException e) {
            if (e.getHttpStatus() == CONFLICT) {
                return new CallOutcome.Conflict();
            }
            if (THROTTLING_STATUSES.contains(e.getHttpStatus())) {
                // Iceberg's HTTP client has already waited for any Retry-After, and sent the request again.
                return new CallOutcome.Throttled(Duration.ZERO);
            }

            return new CallOutcome.Failed(String.valueOf(e.getMessage()), REFUSAL_STATUSES.contains(e.getHttpStatus()));
        }
    }

    private LoadedTable createView(TableMetadata metadata, StorageConfig storageConfig, Lineage lineage) {
        boolean hasOwnCommits = !lineage.equals(Lineage.EMPTY)
                || metadata.properties().keySet().stream()
                        .anyMatch(key -> key.startsWith(JobWatermark.PROPERTY_PREFIX));
        MainPosition position =
                hasOwnCommits ? mainLocator.locateMain(metadata, lineage) : MainPosition.createLocated(0);
        MainHistory history = new MainHistory(
                metadata, lineage, position, UnrecordedCherryPicks.readFrom(storage, metadata, lineage, position));
        return new LoadedTable(
                getName(), metadata, earlierSchemas.listSchemas(metadata), storageConfig, storage, history);
    }

    @SuppressWarnings("ReferenceEquality") // The catalog client returns the previous instance after HTTP 304.
    private static boolean isSameVersion(TableMetadata previous, TableMetadata current) {
        // Some catalogs keep the metadata in a database, and return a location that does not change with each commit.
        return previous == current
                || (current.metadataFileLocation() != null
                        && current.metadataFileLocation().equals(previous.metadataFileLocation())
                        && current.lastUpdatedMillis() == previous.lastUpdatedMillis()
                        && current.refs().equals(previous.refs())
                        && current.properties().equals(previous.properties()));
    }
}
