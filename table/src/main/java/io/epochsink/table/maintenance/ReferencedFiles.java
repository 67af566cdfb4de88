package io.epochsink.table.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.ManifestInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;

/**
 * The files that some snapshots reference, in a Bloom filter of about 2.4 bytes a file. It never misses a referenced
 * file. The few orphans that it takes for referenced are found in the next pass, which has another salt.
 */
public final class ReferencedFiles {
    private static final double FALSE_POSITIVE_RATE = 1e-4;
    private static final long MIN_CAPACITY = 100_000;

    private final String salt = UUID.randomUUID().toString();
    private final BloomFilter<CharSequence> names;

    private ReferencedFiles(long fileCount) {
        names = BloomFilter.create(
                Funnels.unencodedCharsFunnel(), Math.max(MIN_CAPACITY, fileCount), FALSE_POSITIVE_RATE);
    }

    /**
     * Fails if a file of a current snapshot cannot be read. A missing file of a former snapshot is skipped, because
     * another client has then expired the snapshot and deleted what only it referenced.
     */
    public static ReferencedFiles readSnapshots(
            ObjectStorage storage,
            TableMetadata current,
            List<String> formerManifestLists,
            Runnable checkCancellation) {
        Set<String> currentLists = new HashSet<>(getManifestLists(current));
        Set<String> allLists = Sets.union(currentLists, new HashSet<>(formerManifestLists));
        Map<String, ManifestInfo> manifests = new HashMap<>();
        for (Snapshot snapshot : current.snapshots()) {
            ManifestLists.readList(storage, snapshot)
                    .forEach(manifest -> manifests.put(manifest.getLocation(), manifest));
        }
        Set<String> currentManifests = Set.copyOf(manifests.keySet());
        for (String list : Sets.difference(allLists, currentLists)) {
            readFile(
                    false,
                    () -> ManifestLists.readList(storage, list)
                            .forEach(manifest -> manifests.putIfAbsent(manifest.getLocation(), manifest)));
        }
        ReferencedFiles result = new ReferencedFiles(allLists.size()
                + manifests.size()
                + manifests.values().stream()
                        .mapToLong(ManifestCounts::countLiveFiles)
                        .sum());
        allLists.forEach(result::addFile);
        FileIO io = new ObjectStorageFileIO(storage);
        for (ManifestInfo manifest : manifests.values()) {
            checkCancellation.run();
            result.addFile(manifest.getLocation());
            // A partition spec can be removed only when no current snapshot uses it.
            boolean isCurrent = currentManifests.contains(manifest.getLocation());
            if (!manifest.getHoldsDeleteFiles() && ManifestCounts.countLiveFiles(manifest) > 0) {
                Map<Integer, PartitionSpec> specs = new HashMap<>(current.specsById());
                specs.putIfAbsent(manifest.getSpecId(), PartitionSpec.unpartitioned());
                readFile(
                        isCurrent,
                        () -> Manifests.forEachDataFile(manifest, io, specs, file -> result.addFile(file.location())));
            }
        }
        return result;
    }

    static List<String> getManifestLists(TableMetadata metadata) {
        return metadata.snapshots().stream()
                .map(snapshot -> requireNonNull(snapshot.manifestListLocation(), "A snapshot has no manifest list"))
                .toList();
    }

    public boolean mayContain(String location) {
        return names.mightContain(toKey(location));
    }

    private void addFile(String location) {
        names.put(toKey(location));
    }

    /** Our names are unique without their directory, which another client may spell differently (s3a://). */
    private String toKey(String location) {
        return salt + location.substring(location.lastIndexOf('/') + 1);
    }

    private static void readFile(boolean isRequired, Runnable read) {
        try {
            read.run();
        } catch (NotFoundException e) {
            if (isRequired) {
                throw e;
            }
        }
    }
}
