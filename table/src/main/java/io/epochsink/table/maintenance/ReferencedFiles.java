package io.epochsink.table.maintenance;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.metadata.ManifestLists;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.ManifestInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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
    private static final int READ_CONCURRENCY = 8;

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
            Executor threads,
            Runnable checkCancellation) {
        Map<String, ManifestInfo> manifests = new ConcurrentHashMap<>();
        Consumer<ManifestInfo> addManifest = manifest -> manifests.putIfAbsent(manifest.getLocation(), manifest);
        readInParallel(
                threads,
                current.snapshots(),
                snapshot -> ManifestLists.readList(storage, snapshot).forEach(addManifest));
        Set<String> currentManifests = Set.copyOf(manifests.keySet());
        Set<String> currentLists = Set.copyOf(Lists.transform(current.snapshots(), Snapshot::manifestListLocation));
        Set<String> formerLists = Sets.difference(Set.copyOf(formerManifestLists), currentLists);
        readInParallel(
                threads,
                formerLists,
                list -> readFile(
                        false, () -> ManifestLists.readList(storage, list).forEach(addManifest)));

        ReferencedFiles result = new ReferencedFiles(manifests.values().stream()
                        .mapToLong(ManifestCounts::countLiveFiles)
                        .sum()
                + manifests.size()
                + currentLists.size()
                + formerLists.size());
        Iterables.concat(currentLists, formerLists, manifests.keySet()).forEach(result::addFile);
        FileIO io = new ObjectStorageFileIO(storage);
        readInParallel(threads, manifests.values(), manifest -> {
            checkCancellation.run();
            if (!manifest.getHoldsDeleteFiles() && ManifestCounts.countLiveFiles(manifest) > 0) {
                readFile(
                        currentManifests.contains(manifest.getLocation()),
                        () -> forEachLocation(manifest, io, current, result::addFile));
            }
        });
        return result;
    }

    /** Also reads a manifest of an expired snapshot, whose partition spec may have been removed from {@code table}. */
    static void forEachLocation(ManifestInfo manifest, FileIO io, TableMetadata table, Consumer<String> action) {
        Map<Integer, PartitionSpec> specs = new HashMap<>(table.specsById());
        specs.putIfAbsent(manifest.getSpecId(), PartitionSpec.unpartitioned());
        Manifests.forEachDataFile(manifest, io, specs, file -> action.accept(file.location()));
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

    private static <T> void readInParallel(Executor threads, Collection<T> files, Consumer<T> read) {
        Lists.partition(List.copyOf(files), files.size() / READ_CONCURRENCY + 1).stream()
                .map(part -> CompletableFuture.runAsync(() -> part.forEach(read), threads))
                .toList()
                .forEach(CompletableFuture::join);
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
