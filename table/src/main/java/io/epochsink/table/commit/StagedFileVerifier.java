package io.epochsink.table.commit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.ledger.Ledger;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.LedgerEntry;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.StoreState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * Checks that the files of an old epoch still exist. Until it is committed, another client's orphan removal sees them
 * as orphans.
 */
public final class StagedFileVerifier {
    /** How long an uncommitted file is assumed to exist without a check. */
    public static final Duration MAX_UNVERIFIED_AGE = Duration.ofSeconds(30);

    private static final int PARALLELISM = 48;

    private final ObjectStorage storage;
    private final Executor executor;
    private final Cache<String, Boolean> verifiedManifests =
            CacheBuilder.newBuilder().expireAfterWrite(MAX_UNVERIFIED_AGE).build();

    public StagedFileVerifier(ObjectStorage storage, Executor executor) {
        this.storage = storage;
        this.executor = executor;
    }

    /** Returns whether an epoch needs no check. A clock that is behind the one that closed it causes a check too. */
    public static boolean isRecent(long closedAtUnixMillis) {
        return Math.abs(System.currentTimeMillis() - closedAtUnixMillis) < MAX_UNVERIFIED_AGE.toMillis();
    }

    /** Returns the location of a file that {@code epoch} needs and that does not exist. */
    Optional<String> findMissingFile(LoadedTable base, PreparedEpoch epoch) {
        if (isRecent(epoch.getClosedAtUnixMs())) {
            return Optional.empty();
        }
        Checkpoint checkpoint = epoch.getCheckpoint();
        StoreState state = Ledger.parseState(checkpoint);
        Optional<String> missing = EpochAppender.parseManifest(epoch)
                .flatMap(manifest -> findMissingFile(
                        manifest.getManifest(), base.getMetadata().specsById()));
        if (missing.isPresent() || state.getLastDeadLetters().getEpoch() != checkpoint.getEpoch()) {
            return missing;
        }
        LedgerEntry entry = new Ledger(storage, state.getDirectory()).readEntry(state.getLastDeadLetters());
        return findMissingFile(entry.getDeadLetters().getManifest(), Map.of(0, PartitionSpec.unpartitioned()));
    }

    /** Returns the location of the manifest, or of a file in it, if that does not exist. */
    public Optional<String> findMissingFile(ManifestInfo manifest, Map<Integer, PartitionSpec> specs) {
        if (verifiedManifests.getIfPresent(manifest.getLocation()) != null) {
            return Optional.empty();
        }
        List<String> locations = new ArrayList<>();
        try {
            Manifests.forEachDataFile(
                    manifest, new ObjectStorageFileIO(storage), specs, file -> locations.add(file.location()));
        } catch (NotFoundException | DamagedFileException e) {
            return Optional.of(manifest.getLocation());
        }
        List<CompletableFuture<Optional<String>>> checks =
                Lists.partition(locations, locations.size() / PARALLELISM + 1).stream()
                        .map(part -> CompletableFuture.supplyAsync(
                                () -> part.stream()
                                        .filter(location ->
                                                storage.getObjectSize(location).isEmpty())
                                        .findFirst(),
                                executor))
                        .toList();
        Optional<String> missing = checks.stream()
                .map(CompletableFuture::join)
                .flatMap(Optional::stream)
                .findFirst();
        if (missing.isEmpty()) {
            verifiedManifests.put(manifest.getLocation(), true);
        }
        return missing;
    }
}
