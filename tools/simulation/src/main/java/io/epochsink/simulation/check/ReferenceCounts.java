package io.epochsink.simulation.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.epochsink.simulation.store.ContentFile;
import io.epochsink.simulation.store.Manifest;
import io.epochsink.simulation.store.ObjectStore;
import io.epochsink.simulation.store.Snapshot;
import io.epochsink.simulation.store.TableState;
import io.epochsink.table.api.SnapshotInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Tracks which files the retained snapshots of a table reference, and when each file last left them. */
final class ReferenceCounts {
    private final Multiset<String> counts = HashMultiset.create();
    private final Map<String, Long> releaseNanos = new HashMap<>();

    /** The manifests that another client's expiry deleted before a restored reference listed them. Nobody can know their files. */
    private final Set<String> lostManifests = new HashSet<>();

    private final ObjectStore objects;

    ReferenceCounts(ObjectStore objects) {
        this.objects = objects;
    }

    void recordVersion(TableState previous, TableState current, long nowNanos) {
        listOnlyIn(current, previous).stream()
                .filter(snapshot -> snapshot.origin() == SnapshotInfo.Origin.RESTORED_COPY)
                .flatMap(snapshot -> snapshot.manifests().stream())
                .map(Manifest::getLocation)
                .filter(location -> !objects.hasObject(location) && !isReferenced(location))
                .forEach(lostManifests::add);
        listOnlyIn(current, previous)
                .forEach(snapshot -> visitFiles(snapshot, location -> counts.add(location, 1) == 0));
        listOnlyIn(previous, current)
                .forEach(snapshot -> visitFiles(snapshot, location -> releaseFile(location, nowNanos)));
    }

    boolean isReferenced(String location) {
        return counts.contains(location);
    }

    boolean wasReferencedAfter(String location, long nanos) {
        return releaseNanos.getOrDefault(location, Long.MIN_VALUE) > nanos;
    }

    private boolean releaseFile(String location, long nowNanos) {
        boolean wasLastReference = counts.remove(location, 1) == 1;
        if (wasLastReference) {
            releaseNanos.put(location, nowNanos);
        }
        return wasLastReference;
    }

    /** Visits the files of a manifest only if {@code visitor} returns true for the manifest. */
    private void visitFiles(Snapshot snapshot, Predicate<String> visitor) {
        var unused = visitor.test(snapshot.manifestList());
        for (Manifest manifest : snapshot.manifests()) {
            if (visitor.test(manifest.getLocation()) && !lostManifests.contains(manifest.getLocation())) {
                for (ContentFile file : manifest.files()) {
                    unused = visitor.test(file.location());
                }
            }
        }
    }

    private static Collection<Snapshot> listOnlyIn(TableState version, TableState other) {
        return Maps.filterKeys(
                        version.getSnapshots(), id -> !other.getSnapshots().containsKey(id))
                .values();
    }
}
