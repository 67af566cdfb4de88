package io.epochsink.table.maintenance;

import com.google.common.collect.Lists;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.protobuf.ByteString;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.SnapshotTotals;
import io.epochsink.table.metadata.Summaries;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.v1.FileFilter;
import io.epochsink.table.v1.ManifestInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.function.Predicate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;

/**
 * The files that some snapshots reference, in a Bloom filter of about 2.4 bytes a file. It never misses a referenced
 * file. The few orphans that it takes for referenced are found by later markers, which have other salts.
 */
public final class ReferencedFiles {
    private static final double FALSE_POSITIVE_RATE = 1e-4;
    private static final long MIN_CAPACITY = 20_000;
    private static final int READ_CONCURRENCY = 8;

    private final String salt = UUID.randomUUID().toString();
    private final BloomFilter<CharSequence> names;

    private final TableLocations locations;
    private final Set<String> formerDirectories = ConcurrentHashMap.newKeySet();

    private ReferencedFiles(TableLocations locations, long fileCount) {
        this.locations = locations;
        names = BloomFilter.create(
                Funnels.unencodedCharsFunnel(), Math.max(MIN_CAPACITY, fileCount), FALSE_POSITIVE_RATE);
    }

    /**
     * Fails if a manifest list or manifest cannot be read. A manifest of a restored reference may be missing, because another
     * client's expiry can have deleted it during the restoration.
     */
    public static ReferencedFiles readSnapshots(
            ObjectStorage storage,
            String tableName,
            TableMetadata table,
            Executor threads,
            Runnable checkCancellation) {
        Map<String, ManifestInfo> manifests = new ConcurrentHashMap<>();
        Set<String> restoredManifests = ConcurrentHashMap.newKeySet();
        Set<String> headManifests = ConcurrentHashMap.newKeySet();
        readInParallel(threads, table.snapshots(), snapshot -> {
            List<ManifestInfo> listed = new SnapshotTotals(storage, tableName, table).readRetainedList(snapshot);
            listed.forEach(manifest -> manifests.putIfAbsent(manifest.getLocation(), manifest));
            if (snapshot.equals(table.currentSnapshot())) {
                headManifests.addAll(Rewrite.getLocations(listed));
            } else if (Summaries.findRestoredSequenceNumber(snapshot).isPresent()) {
                restoredManifests.addAll(Rewrite.getLocations(listed));
            }
        });
        ReferencedFiles result = new ReferencedFiles(
                TableLocations.readFrom(table),
                manifests.values().stream()
                                .mapToLong(ManifestCounts::countLiveFiles)
                                .sum()
                        + manifests.size()
                        + table.snapshots().size());
        table.snapshots().forEach(snapshot -> result.addFile(snapshot.manifestListLocation()));
        FileIO io = new ObjectStorageFileIO(storage);
        readInParallel(threads, manifests.values(), manifest -> {
            checkCancellation.run();
            result.addFile(manifest.getLocation());
            try {
                if (!manifest.getHoldsDeleteFiles() && ManifestCounts.countLiveFiles(manifest) > 0) {
                    forEachLocation(manifest, io, table, result::addFile);
                }
            } catch (NotFoundException e) {
                if (!restoredManifests.contains(manifest.getLocation())
                        || headManifests.contains(manifest.getLocation())) {
                    throw e;
                }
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

    public FileFilter encodeFilter() {
        try (ByteString.Output output = ByteString.newOutput()) {
            names.writeTo(output);
            return FileFilter.newBuilder()
                    .setSalt(salt)
                    .setBloomFilter(output.toByteString())
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode the referenced files", e);
        }
    }

    public static Predicate<String> decodeFilter(FileFilter filter) {
        try {
            BloomFilter<CharSequence> decoded =
                    BloomFilter.readFrom(filter.getBloomFilter().newInput(), Funnels.unencodedCharsFunnel());
            String filterSalt = filter.getSalt();
            return location -> decoded.mightContain(toKey(filterSalt, location));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot decode the referenced files of a marker", e);
        }
    }

    /** Returns the directories, other than the current ones, in which the table's own referenced files are. */
    public Set<String> getFormerDirectories() {
        return formerDirectories;
    }

    private void addFile(String location) {
        names.put(toKey(salt, location));
        if (!location.startsWith(locations.getOwnDataDirectory())
                && !location.startsWith(locations.getOwnMetadataDirectory())) {
            locations.findOwnDirectory(location).ifPresent(formerDirectories::add);
        }
    }

    /** Our names are unique without their directory, which another client may spell differently (s3a://). */
    private static String toKey(String salt, String location) {
        return salt + location.substring(location.lastIndexOf('/') + 1);
    }

    private static <T> void readInParallel(Executor threads, Collection<T> files, Consumer<T> read) {
        Lists.partition(List.copyOf(files), files.size() / READ_CONCURRENCY + 1).stream()
                .map(part -> CompletableFuture.runAsync(() -> part.forEach(read), threads))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
