package io.epochsink.table.commit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.ObjectStorageFileIO;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.CommitBatch.JobEpochs;
import io.epochsink.table.format.Manifests;
import io.epochsink.table.ledger.Ledger;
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
import java.util.function.Function;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * Checks that the files of an old epoch still exist. Until it is committed, another client's orphan removal sees them
 * as orphans.
 */
public final class StagedFileVerifier {
    /** How long an uncommitted file is assumed to exist without a check. */
    public static final Duration MAX_UNVERIFIED_AGE = Duration.ofSeconds(30);

    private static final int FILE_PARALLELISM = 48;
    private static final int JOB_PARALLELISM = 8;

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

    /** Returns a job that needs a file which does not exist. After an outage, every job of a table needs the check. */
    public Optional<BuildResult.MissingFile> findMissingFile(LoadedTable base, List<JobEpochs> jobs) {
        List<JobEpochs> oldJobs = jobs.stream()
                .filter(job -> !job.epochs().stream().allMatch(epoch -> isRecent(epoch.getClosedAtUnixMs())))
                .toList();
        return findInParallel(
                oldJobs,
                JOB_PARALLELISM,
                job -> job.epochs().stream()
                        .flatMap(epoch -> findMissingFile(base, epoch).stream())
                        .findFirst()
                        .map(location -> new BuildResult.MissingFile(job.job(), location)));
    }

    /** Returns the location of a file that {@code epoch} needs and that does not exist. */
    private Optional<String> findMissingFile(LoadedTable base, PreparedEpoch epoch) {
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
        } catch (NotFoundException e) {
            return Optional.of(manifest.getLocation());
        }
        Optional<String> missing = findInParallel(
                locations,
                FILE_PARALLELISM,
                location -> storage.getObjectSize(location).isEmpty() ? Optional.of(location) : Optional.empty());
        if (missing.isEmpty()) {
            verifiedManifests.put(manifest.getLocation(), true);
        }
        return missing;
    }

    /** Returns the first result of {@code check}, in the order of {@code inputs}. */
    private <T, R> Optional<R> findInParallel(List<T> inputs, int parallelism, Function<T, Optional<R>> check) {
        List<CompletableFuture<Optional<R>>> parts = Lists.partition(inputs, inputs.size() / parallelism + 1).stream()
                .map(part -> CompletableFuture.supplyAsync(
                        () -> part.stream()
                                .flatMap(input -> check.apply(input).stream())
                                .findFirst(),
                        executor))
                .toList();
        return parts.stream()
                .map(CompletableFuture::join)
                .flatMap(Optional::stream)
                .findFirst();
    }
}
