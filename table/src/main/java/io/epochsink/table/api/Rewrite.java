package io.epochsink.table.api;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A rewrite whose files are stored and that is not yet in the table.
 *
 * <p>Manifests are immutable, and whoever removes a data file replaces its manifest. So the inputs are live exactly if
 * their manifests are in the base, and the rewrite is never applied twice: the first application removes them.
 *
 * @param checkedDeleteManifests the locations of delete manifests that are known not to conflict with the rewrite
 */
public record Rewrite(String tableUuid, RewriteTask task, RewriteResult result, Set<String> checkedDeleteManifests) {
    /** The table property that revokes every lease below its value. */
    public static final String LEASE_FLOOR_PROPERTY = "epochsink.lease-floor";

    /** The table property with the sequence number of the last snapshot that restored the inputs of a {@link CommittedRewrite}. */
    static final String LAST_REVERSAL_PROPERTY = "epochsink.last-reversal";

    public static long getLeaseFloor(TableVersion version) {
        return Objects.requireNonNullElse(
                Longs.tryParse(version.properties().getOrDefault(LEASE_FLOOR_PROPERTY, "")), 0L);
    }

    public static Set<String> getLocations(List<ManifestInfo> manifests) {
        return manifests.stream().map(ManifestInfo::getLocation).collect(Collectors.toSet());
    }

    /** Returns whether a request on {@code base}, whose head has {@code manifests}, may hold the rewrite. */
    public boolean isValidOn(TableVersion base, ManifestIndex manifests) {
        return isApplicable(base, manifests) && findUncheckedDeletes(manifests).isEmpty();
    }

    /**
     * Returns whether the base has all inputs, and the outputs are still safe from deletion. After a later rollback, they may
     * belong to a rolled-back snapshot, whose expiry by another client deletes them.
     */
    public boolean isApplicable(TableVersion base, ManifestIndex manifests) {
        return base.uuid().equals(tableUuid)
                && base.lastSequenceNumber().value() <= task.getMaxBaseSequenceNumber()
                && getLeaseFloor(base) <= task.getMaxBaseSequenceNumber()
                && base.rollbackSequenceNumber() <= task.getPlannedSequenceNumber()
                && !precedesReversal(base)
                && manifests.locations().containsAll(getLocations(task.getInputsList()))
                && (!dropsDeleteFiles(task) || areDeletesUnused(manifests))
                && (result.getPurgedRowCount() == 0 || areDeletesInForce(manifests));
    }

    /** Returns whether the inputs of {@code task} are delete manifests, which it drops. */
    public static boolean dropsDeleteFiles(RewriteTask task) {
        return task.getInputs(0).getHoldsDeleteFiles();
    }

    /** Returns false if sequence numbers show that no file of {@code deletes} applies to a file of {@code data}. */
    public static boolean mayDeleteFrom(ManifestInfo deletes, ManifestInfo data) {
        return data.getHasUntrustedMinSequenceNumber() || data.getMinSequenceNumber() <= deletes.getSequenceNumber();
    }

    public boolean hasChanges() {
        return result.getLiveFilesCount() > 0 || result.hasRemovedFiles();
    }

    /** Returns why the task or its result cannot be right: a delete file is still in use, or rows are unaccounted for. */
    public Optional<String> findValidationError() {
        if (result.getAffectedManifestLocationsCount() > 0) {
            return Optional.of("its delete files still name rows of " + result.getAffectedManifestLocations(0));
        }
        long inputRowCount = dropsDeleteFiles(task) ? 0 : countRows(task.getInputsList());
        long outputRowCount = countRows(result.getLiveFilesList());
        return !hasChanges() || inputRowCount == outputRowCount + result.getPurgedRowCount()
                ? Optional.empty()
                : Optional.of("its inputs have %d rows, of which %d are deleted, and its outputs %d"
                        .formatted(inputRowCount, result.getPurgedRowCount(), outputRowCount));
    }

    /** A table that was created with another's properties can have a value above its last sequence number. */
    private boolean precedesReversal(TableVersion base) {
        long sequenceNumber = base.getLongProperty(LAST_REVERSAL_PROPERTY);
        return task.getPlannedSequenceNumber() < sequenceNumber
                && sequenceNumber <= base.lastSequenceNumber().value();
    }

    /**
     * A rollback can undo a delete whose rows the outputs lack. A reversal restores manifests that still have those rows, and
     * whose sequence numbers can be lower than those of its inputs.
     */
    private boolean areDeletesInForce(ManifestIndex manifests) {
        List<ManifestInfo> dataManifests = Stream.concat(
                        task.getInputsList().stream(),
                        result.getLiveFilesList().stream()
                                .filter(manifest -> result.getIsReversal() && !manifest.getHoldsDeleteFiles()))
                .toList();
        return task.getDeleteManifestsList().stream()
                .filter(deletes -> !manifests.locations().contains(deletes.getLocation()))
                .noneMatch(deletes -> dataManifests.stream().anyMatch(data -> mayDeleteFrom(deletes, data)));
    }

    /** A rollback can bring back a data manifest that still needs the deletes. */
    private boolean areDeletesUnused(ManifestIndex manifests) {
        Set<String> unaffected = getLocations(task.getUnaffectedManifestsList());
        return manifests.dataManifests().stream()
                .filter(data -> !unaffected.contains(data.getLocation()))
                .noneMatch(data -> task.getInputsList().stream().anyMatch(deletes -> mayDeleteFrom(deletes, data)));
    }

    private static long countRows(List<ManifestInfo> manifests) {
        return manifests.stream()
                .filter(manifest -> !manifest.getHoldsDeleteFiles())
                .mapToLong(ManifestCounts::countLiveRows)
                .sum();
    }

    /** A merge of manifests keeps every file and sequence number, so no delete conflicts with it. */
    public List<ManifestInfo> findUncheckedDeletes(ManifestIndex manifests) {
        return manifests.deleteManifests().stream()
                .filter(manifest -> result.hasRemovedFiles()
                        && !dropsDeleteFiles(task)
                        && !checkedDeleteManifests.contains(manifest.getLocation()))
                .toList();
    }

    public Rewrite withCheckedDeletes(List<ManifestInfo> deleteManifests) {
        return new Rewrite(
                tableUuid,
                task,
                result,
                Sets.union(checkedDeleteManifests, getLocations(deleteManifests))
                        .immutableCopy());
    }

    /** The manifests of one snapshot, indexed once for all rewrites. */
    public record ManifestIndex(
            Set<String> locations, List<ManifestInfo> dataManifests, List<ManifestInfo> deleteManifests) {
        public static ManifestIndex create(List<ManifestInfo> manifests) {
            List<ManifestInfo> live = manifests.stream()
                    .filter(manifest -> ManifestCounts.countLiveFiles(manifest) > 0)
                    .toList();
            return new ManifestIndex(
                    getLocations(manifests),
                    live.stream()
                            .filter(manifest -> !manifest.getHoldsDeleteFiles())
                            .toList(),
                    live.stream().filter(ManifestInfo::getHoldsDeleteFiles).toList());
        }
    }
}
