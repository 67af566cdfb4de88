package io.epochsink.table.maintenance;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import io.epochsink.table.commit.SnapshotChange;
import io.epochsink.table.commit.StagedFileVerifier;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.metadata.TableLocations;
import io.epochsink.table.rewrite.DeleteFiles;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;

/**
 * A rewrite whose files are stored and that is not yet in the table.
 *
 * <p>Manifests are immutable, and whoever removes a data file replaces its manifest. So the inputs are live exactly if
 * their manifests are in the base, and the rewrite is never applied twice: the first application removes them.
 *
 * @param harmlessDeleteManifests the locations of delete manifests that are known not to conflict with the rewrite
 * @param verifiedNanos when its files were last known to exist, or it was started
 */
record PendingRewrite(
        String tableUuid,
        RewriteTask task,
        RewriteResult result,
        Set<String> harmlessDeleteManifests,
        long verifiedNanos) {

    static PendingRewrite create(String tableUuid, RewriteTask task, RewriteResult result, long startNanos) {
        long inputRowCount = Manifests.sumDataManifests(task.getInputsList(), Manifests::countLiveRows);
        long outputRowCount = Manifests.countLiveRows(result.getLiveFiles());
        checkState(
                inputRowCount == outputRowCount,
                "A rewrite of %s rows returned %s rows",
                inputRowCount,
                outputRowCount);
        return new PendingRewrite(tableUuid, task, result, getLocations(task.getDeleteManifestsList()), startNanos);
    }

    static Set<String> getLocations(List<ManifestInfo> manifests) {
        return manifests.stream().map(ManifestInfo::getLocation).collect(Collectors.toSet());
    }

    /** Returns one snapshot that applies all of {@code rewrites}, whose inputs are disjoint. */
    static SnapshotChange combineRewrites(List<PendingRewrite> rewrites) {
        List<ManifestInfo> added = new ArrayList<>();
        Set<String> removed = new HashSet<>();
        for (PendingRewrite rewrite : rewrites) {
            added.add(rewrite.result.getLiveFiles());
            if (rewrite.result.hasRemovedFiles()) {
                added.add(rewrite.result.getRemovedFiles());
            }
            removed.addAll(getLocations(rewrite.task.getInputsList()));
        }
        return new SnapshotChange(
                DataOperations.REPLACE,
                added,
                removed,
                rewrites.stream()
                        .mapToLong(rewrite -> rewrite.result.getAddedBytes())
                        .sum(),
                rewrites.stream()
                        .mapToLong(rewrite -> rewrite.result.getRemovedBytes())
                        .sum(),
                Map.of());
    }

    /** Returns whether the base has all inputs, and the outputs are still safe from orphan removal. */
    boolean isApplicable(TableMetadata base, Set<String> manifestLocations) {
        return base.uuid().equals(tableUuid)
                && base.lastSequenceNumber() <= task.getMaxBaseSequenceNumber()
                && task.getInputsList().stream().allMatch(input -> manifestLocations.contains(input.getLocation()));
    }

    /** Until the commit, another client's orphan removal sees the outputs as orphans. */
    boolean isRecentlyVerified(long nowNanos) {
        return nowNanos - verifiedNanos < StagedFileVerifier.MAX_UNVERIFIED_AGE.toNanos();
    }

    /** Returns nothing if a file that the rewrite wrote no longer exists. */
    Optional<PendingRewrite> verifyOutputs(FileIO io, TableMetadata table, long nowNanos) {
        if (isRecentlyVerified(nowNanos)) {
            return Optional.of(this);
        }
        List<String> outputs = new ArrayList<>();
        if (result.hasRemovedFiles()) {
            outputs.add(result.getRemovedFiles().getLocation());
        }
        TableLocations locations = TableLocations.readFrom(table);
        var outputName = Optional.of(new TableLocations.RequestFile(task.getMaxBaseSequenceNumber()));
        try {
            Manifests.forEachDataFile(result.getLiveFiles(), io, table.specsById(), file -> {
                if (locations.parseFileName(file.location()).equals(outputName)) {
                    outputs.add(file.location());
                }
            });
            return outputs.stream()
                            .allMatch(location -> io.newInputFile(location).exists())
                    ? Optional.of(new PendingRewrite(tableUuid, task, result, harmlessDeleteManifests, nowNanos))
                    : Optional.empty();
        } catch (NotFoundException e) {
            return Optional.empty();
        }
    }

    /** A merge of manifests keeps every file and sequence number, so no delete conflicts with it. */
    List<ManifestInfo> findUncheckedDeletes(List<ManifestInfo> manifests) {
        return manifests.stream()
                .filter(manifest -> manifest.getHoldsDeleteFiles() && result.hasRemovedFiles())
                .filter(manifest -> !harmlessDeleteManifests.contains(manifest.getLocation()))
                .toList();
    }

    /** Reads the delete manifests that are new in {@code manifests}, and returns nothing if they conflict. */
    Optional<PendingRewrite> checkNewDeletes(
            List<ManifestInfo> manifests, FileIO io, Map<Integer, PartitionSpec> specs) {
        List<ManifestInfo> unchecked = findUncheckedDeletes(manifests);
        if (unchecked.isEmpty()) {
            return Optional.of(this);
        }
        DeleteFiles deletes = DeleteFiles.readManifests(unchecked, io, specs);
        Set<String> conflicts = new HashSet<>();
        for (ManifestInfo input : task.getInputsList()) {
            Manifests.forEachDataFile(input, io, specs, file -> {
                if (deletes.mayHavePositionDeletes(file)) {
                    conflicts.add(file.location());
                }
            });
        }
        // A new equality delete has a higher sequence number than every input, so it applies to the outputs too.
        return conflicts.isEmpty()
                ? Optional.of(new PendingRewrite(
                        tableUuid,
                        task,
                        result,
                        Sets.union(harmlessDeleteManifests, getLocations(unchecked))
                                .immutableCopy(),
                        verifiedNanos))
                : Optional.empty();
    }
}
