package io.epochsink.table.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.commit.RemovedReference;
import io.epochsink.table.commit.RequestBuilder;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Summaries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the tags and branches that our snapshot expiry removed.
 *
 * <p>No requirement of a request can assert that a snapshot has no reference, and a catalog removes the references of
 * an expired snapshot. So one that is created after the base of a request was loaded is lost. The table's metadata log
 * has the version that held it, and its files stay for the grace period.
 */
final class ReferenceRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(ReferenceRestorer.class);
    /** How many earlier versions a new committer compares, to find what its predecessor's last requests removed. */
    private static final int INITIAL_VERSION_COUNT = 8;

    private static final int CACHE_SIZE = 64;

    private final ObjectStorage storage;
    private final Suspension restoring;
    /** By metadata location. Most versions were loaded from the catalog, and so need no read from storage. */
    private final Cache<String, Version> versions = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(CACHE_SIZE)
            .build();

    private @Nullable String comparedLocation;
    private volatile Pending pending = new Pending("", Map.of());

    private record Target(SnapshotRef reference, Snapshot snapshot) {}

    private record Pending(String tableUuid, Map<String, RemovedReference> references) {}

    /** The part of one version of the table's metadata that is compared. */
    private record Version(
            long lastSequenceNumber, long updatedMillis, boolean hasOwnHead, Map<String, Target> targets) {
        static Version extractFrom(TableMetadata metadata) {
            Map<String, Target> targets = new HashMap<>();
            metadata.refs()
                    .forEach((name, reference) ->
                            targets.put(name, new Target(reference, metadata.snapshot(reference.snapshotId()))));
            targets.remove(HistoryGuard.TAG);
            Snapshot head = metadata.currentSnapshot();
            return new Version(
                    metadata.lastSequenceNumber(),
                    metadata.lastUpdatedMillis(),
                    head != null && Summaries.isOwnSnapshot(head),
                    targets);
        }

        /** Our requests remove no reference on purpose. */
        boolean isOwnCommitOn(Version previous) {
            Target head = targets.get(SnapshotRef.MAIN_BRANCH);
            return hasOwnHead && requireNonNull(head).snapshot().sequenceNumber() > previous.lastSequenceNumber;
        }
    }

    ReferenceRestorer(String table, ObjectStorage storage) {
        this.storage = storage;
        restoring = new Suspension(
                Suspension.CONSTANT,
                duration -> LOG.warn(
                        "Table {}: the catalog refused a request that restores {}; it is sent again in {} min",
                        table,
                        pending.references().keySet(),
                        duration.toMinutes()));
    }

    /** Performs no I/O. */
    void observeView(LoadedTable view) {
        String location = view.getMetadata().metadataFileLocation();
        if (location != null) {
            versions.put(location, Version.extractFrom(view.getMetadata()));
        }
    }

    /** Compares the versions up to {@code view}. Blocks on storage; calls must not overlap. */
    void findRemovedReferences(LoadedTable view, Duration gracePeriod) {
        TableMetadata metadata = view.getMetadata();
        Map<String, RemovedReference> removed = new HashMap<>(getPendingReferences(metadata));
        List<Optional<Version>> history = new ArrayList<>(Lists.transform(listUncompared(metadata), this::readVersion));
        history.add(Optional.of(Version.extractFrom(metadata)));
        Version previous = null;
        for (Optional<Version> entry : history) {
            Version current = entry.orElse(null);
            if (current != null) {
                removed.keySet().removeAll(current.targets().keySet());
                if (previous != null
                        && current.isOwnCommitOn(previous)
                        && System.currentTimeMillis() - current.updatedMillis() < gracePeriod.toMillis()) {
                    collectRemoved(view.getName(), previous, current, removed);
                }
            }
            previous = current;
        }
        removed.values()
                .removeIf(reference ->
                        System.currentTimeMillis() - reference.removedUnixMillis() >= gracePeriod.toMillis());
        comparedLocation = metadata.metadataFileLocation();
        pending = new Pending(metadata.uuid(), Map.copyOf(removed));
    }

    /** Returns the references that a request on {@code base} restores. Performs no I/O. */
    List<RemovedReference> listRestorable(LoadedTable base) {
        return restoring.isActive()
                ? List.of()
                : getPendingReferences(base.getMetadata()).values().stream()
                        .filter(removed -> base.getMetadata().ref(removed.name()) == null)
                        .filter(removed -> removed.manifests().stream()
                                .allMatch(manifest -> base.getMetadata().spec(manifest.getSpecId()) != null))
                        .toList();
    }

    void restoreReferences(RequestBuilder request) {
        for (RemovedReference removed : listRestorable(request.getBase())) {
            request.restoreReference(removed);
            request.setRefusalListenerIfAbsent(status -> restoring.recordRefusal());
        }
    }

    private Map<String, RemovedReference> getPendingReferences(TableMetadata metadata) {
        Pending current = pending;
        return current.tableUuid().equals(metadata.uuid()) ? current.references() : Map.of();
    }

    /** Returns the locations of the earlier versions, from the one that was compared last. */
    private List<String> listUncompared(TableMetadata metadata) {
        List<String> log = Lists.transform(metadata.previousFiles(), TableMetadata.MetadataLogEntry::file);
        if (metadata.metadataFileLocation() == null
                || metadata.metadataFileLocation().equals(comparedLocation)) {
            return List.of();
        }
        int firstIndex = comparedLocation == null ? log.size() - INITIAL_VERSION_COUNT : log.indexOf(comparedLocation);
        return log.subList(Math.max(0, firstIndex), log.size());
    }

    /** Returns nothing if the catalog has deleted the file, or keeps it elsewhere. */
    private Optional<Version> readVersion(String location) {
        Version cached = versions.getIfPresent(location);
        return cached != null
                ? Optional.of(cached)
                : MetadataFiles.readMetadata(storage, location).map(Version::extractFrom);
    }

    private void collectRemoved(
            String table, Version previous, Version current, Map<String, RemovedReference> removed) {
        previous.targets().forEach((name, target) -> {
            if (current.targets().containsKey(name)) {
                return;
            }
            Snapshot snapshot = target.snapshot();
            try {
                removed.put(
                        name,
                        new RemovedReference(
                                name,
                                target.reference(),
                                snapshot,
                                ManifestLists.readList(storage, snapshot),
                                current.updatedMillis()));
                LOG.info(
                        "Table {}: {} was created while its snapshot {} was being expired, and is restored",
                        table,
                        name,
                        snapshot.snapshotId());
            } catch (NotFoundException e) {
                LOG.error("Table {}: cannot restore {}, because another client deleted its files", table, name, e);
            }
        });
    }
}
