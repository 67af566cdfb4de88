package io.epochsink.table.commit;

import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.storage.ThreadPools;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.EpochManifest;
import io.epochsink.table.v1.ManifestInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Local copies of the manifests and data files of one table's delayed epochs. If another client's orphan removal deletes one while its
 * request is in flight, only the same bytes at the same location repair every snapshot that references it. Thread-safe.
 */
public final class EpochBackups implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EpochBackups.class);

    /** The threads and disk space of a process. No commit waits for them. */
    public static final class Resources implements AutoCloseable {
        private static final int MAX_THREAD_COUNT = 16;
        private static final int MAX_BYTES = 1 << 30;

        private final ExecutorService threads = ThreadPools.createElasticPool("epoch-backup", MAX_THREAD_COUNT);
        private final Semaphore freeBytes = new Semaphore(MAX_BYTES);

        @Override
        public void close() {
            threads.shutdownNow();
        }
    }

    /** {@code attempt} fails after an I/O error. */
    private record Backup(BackupFile file, CompletableFuture<Void> attempt) {}

    private final ObjectStorage storage;
    private final Resources resources;
    private final Map<PreparedEpoch, Backup> backups = new ConcurrentHashMap<>();

    public EpochBackups(ObjectStorage storage, Resources resources) {
        this.storage = storage;
        this.resources = resources;
    }

    /** Starts to copy the files of {@code epochs} that have no copy, and discards those of other epochs. The future never fails. */
    public synchronized CompletableFuture<Void> retainEpochs(LoadedTable table, Set<PreparedEpoch> epochs) {
        discardOtherEpochs(epochs);
        for (PreparedEpoch epoch : epochs) {
            Backup last = backups.get(epoch);
            if (last == null || last.attempt().isCompletedExceptionally()) {
                BackupFile file = last == null ? new BackupFile(storage, resources.freeBytes) : last.file();
                backups.put(epoch, new Backup(file, copyEpoch(table, epoch, file)));
            }
        }
        return CompletableFuture.allOf(
                        backups.values().stream().map(Backup::attempt).toArray(CompletableFuture<?>[]::new))
                .exceptionally(failure -> {
                    LOG.debug("Table {}: cannot back up a delayed epoch", table.getName(), failure);
                    return null;
                });
    }

    public boolean hasEpoch(PreparedEpoch epoch) {
        return backups.containsKey(epoch);
    }

    /** If {@code missingLocation} has a copy, it stores all missing files of {@code epoch} again, and returns true. It blocks. */
    public boolean restoreEpoch(PreparedEpoch epoch, String missingLocation) {
        Backup backup = backups.get(epoch);
        if (backup == null || !backup.file().hasCopy(missingLocation)) {
            return false;
        }
        LOG.warn("The file {} was deleted or truncated during its commit, and is stored again", missingLocation);
        backup.file().restoreObjects();
        return true;
    }

    @Override
    public synchronized void close() {
        discardOtherEpochs(Set.of());
    }

    private void discardOtherEpochs(Set<PreparedEpoch> retainedEpochs) {
        backups.forEach((epoch, backup) -> {
            if (!retainedEpochs.contains(epoch)) {
                backups.remove(epoch);
                backup.file().close();
            }
        });
    }

    private CompletableFuture<Void> copyEpoch(LoadedTable table, PreparedEpoch epoch, BackupFile file) {
        return CompletableFuture.supplyAsync(() -> startCopies(table, epoch, file), resources.threads)
                .thenCompose(copies -> CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new)));
    }

    private List<CompletableFuture<Void>> startCopies(LoadedTable table, PreparedEpoch epoch, BackupFile file) {
        List<CompletableFuture<Void>> copies = new ArrayList<>();
        ManifestInfo manifest = EpochAppender.parseManifest(epoch)
                .map(EpochManifest::getManifest)
                .orElse(null);
        if (manifest != null && !file.isClosed()) {
            file.copyObject(manifest.getLocation(), manifest.getSizeBytes());
            Manifests.forEachDataFile(
                    manifest,
                    new ObjectStorageFileIO(storage),
                    table.getMetadata().specsById(),
                    data -> copies.add(startCopy(file, data.location(), data.fileSizeInBytes())));
        }
        return copies;
    }

    private CompletableFuture<Void> startCopy(BackupFile file, String location, long sizeBytes) {
        return CompletableFuture.runAsync(() -> file.copyObject(location, sizeBytes), resources.threads);
    }
}
