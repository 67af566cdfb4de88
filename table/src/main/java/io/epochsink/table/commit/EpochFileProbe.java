package io.epochsink.table.commit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.storage.ElasticThreadPool;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Confirms the files of an ordinary epoch in one round trip, because every epoch is saved only after that. It reads the manifest
 * during the commit, and no thread waits for another. {@link StagedFileVerifier} decides every other case. Thread-safe.
 */
public final class EpochFileProbe implements AutoCloseable {
    /** More files are listed, which costs less. */
    private static final int MAX_FILE_COUNT = 256;

    /** An S3 client has 512 connections, which uploads need too. */
    private static final int SHARED_THREAD_COUNT = 192;

    private static final int MAX_THREAD_COUNT = 320;

    private final ElasticThreadPool threads =
            ThreadPools.createFairPool("epoch-file-probe", SHARED_THREAD_COUNT, MAX_THREAD_COUNT);

    /** An entry ends with its check, or when no state has that instance of the epoch. */
    private final Cache<PreparedEpoch, CompletableFuture<Map<String, Long>>> sizesByEpoch =
            CacheBuilder.newBuilder().weakKeys().build();

    /** Starts to read the manifest of {@code epoch}, unless it has done so. */
    public void prefetchManifest(ObjectStorage storage, LoadedTable table, PreparedEpoch epoch) {
        if (!epoch.getManifest().isEmpty()) {
            var unused = sizesByEpoch.asMap().computeIfAbsent(epoch, key -> readSizes(storage, table, epoch));
        }
    }

    /** Returns false if a file is missing, has another size, or was not checked. The future never fails. */
    public CompletableFuture<Boolean> confirmFiles(ObjectStorage storage, LoadedTable table, PreparedEpoch epoch) {
        if (epoch.getManifest().isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        return Optional.ofNullable(sizesByEpoch.asMap().remove(epoch))
                .orElseGet(() -> readSizes(storage, table, epoch))
                .thenCompose(sizes -> sizes.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : compareSizes(storage, sizes, getExecutor(epoch)))
                .exceptionally(repeatedByVerifier -> false);
    }

    /** Returns whether all {@code results} are true. */
    public static CompletableFuture<Boolean> combineResults(Stream<CompletableFuture<Boolean>> results) {
        return results.reduce(
                CompletableFuture.completedFuture(true), (left, right) -> left.thenCombine(right, Boolean::logicalAnd));
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    /** Returns the sizes of the manifest and its files by location; none if it has over {@link #MAX_FILE_COUNT}. */
    private CompletableFuture<Map<String, Long>> readSizes(
            ObjectStorage storage, LoadedTable table, PreparedEpoch epoch) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Map<String, Long> sizes = new HashMap<>();
                    ManifestInfo manifest = EpochAppender.parseManifest(epoch)
                            .map(EpochManifest::getManifest)
                            .orElseThrow();
                    if (manifest.getAddedFileCount() <= MAX_FILE_COUNT) {
                        sizes.put(manifest.getLocation(), manifest.getSizeBytes());
                        Manifests.forEachDataFile(
                                manifest,
                                new ObjectStorageFileIO(storage),
                                table.getMetadata().specsById(),
                                file -> sizes.put(file.location(), file.fileSizeInBytes()));
                    }
                    return sizes;
                },
                getExecutor(epoch));
    }

    private static CompletableFuture<Boolean> compareSizes(
            ObjectStorage storage, Map<String, Long> sizesByLocation, Executor executor) {
        return combineResults(sizesByLocation.entrySet().stream()
                .map(file -> CompletableFuture.supplyAsync(
                        () -> storage.getObjectSize(file.getKey()).orElse(-1) == file.getValue(), executor)));
    }

    /** Each job has its own ledger directory, and so its own share of the threads. */
    private Executor getExecutor(PreparedEpoch epoch) {
        String entry = Ledger.getEntryLocation(epoch.getCheckpoint());
        return threads.getExecutor(entry.substring(0, entry.lastIndexOf('/')));
    }
}
