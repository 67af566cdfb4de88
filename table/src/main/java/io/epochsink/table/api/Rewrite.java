package io.epochsink.table.api;

import com.google.common.collect.Sets;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A rewrite whose files are stored and that is not yet in the table.
 *
 * <p>Manifests are immutable, and whoever removes a data file replaces its manifest. So the inputs are live exactly if
 * their manifests are in the base, and the rewrite is never applied twice: the first application removes them.
 *
 * @param checkedDeleteManifests the locations of delete manifests that are known not to conflict with the rewrite
 */
public record Rewrite(String tableUuid, RewriteTask task, RewriteResult result, Set<String> checkedDeleteManifests) {
    public static Set<String> getLocations(List<ManifestInfo> manifests) {
        return manifests.stream().map(ManifestInfo::getLocation).collect(Collectors.toSet());
    }

    /** Returns whether a request on {@code base}, whose head has {@code manifests}, may hold the rewrite. */
    public boolean isValidOn(TableVersion base, ManifestIndex manifests) {
        return isApplicable(base, manifests) && findUncheckedDeletes(manifests).isEmpty();
    }

    /** Returns whether the base has all inputs, and the outputs are still safe from orphan removal. */
    public boolean isApplicable(TableVersion base, ManifestIndex manifests) {
        return base.uuid().equals(tableUuid)
                && base.lastSequenceNumber() <= task.getMaxBaseSequenceNumber()
                && manifests.locations().containsAll(getLocations(task.getInputsList()));
    }

    /** A merge of manifests keeps every file and sequence number, so no delete conflicts with it. */
    public List<ManifestInfo> findUncheckedDeletes(ManifestIndex manifests) {
        return manifests.deleteManifests().stream()
                .filter(manifest ->
                        result.hasRemovedFiles() && !checkedDeleteManifests.contains(manifest.getLocation()))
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
    public record ManifestIndex(Set<String> locations, List<ManifestInfo> deleteManifests) {
        public static ManifestIndex create(List<ManifestInfo> manifests) {
            return new ManifestIndex(
                    getLocations(manifests),
                    manifests.stream().filter(ManifestInfo::getHoldsDeleteFiles).toList());
        }
    }
}
