package io.epochsink.coordinator.table.plan;

import io.epochsink.table.api.ManifestCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The most that one rewrite takes, unless a single manifest has more. */
record BatchLimits(int manifestCount, long manifestBytes, long fileCount, long rowCount) {
    /** Splits {@code manifests} into consecutive batches. The last is omitted unless it is full or {@code isRestDue}. */
    List<List<TrackedManifest>> splitManifests(
            List<TrackedManifest> manifests, Predicate<List<TrackedManifest>> isRestDue) {
        List<List<TrackedManifest>> batches = new ArrayList<>();
        int start = 0;
        while (start < manifests.size()) {
            List<TrackedManifest> rest = manifests.subList(start, manifests.size());
            int fittingCount = countFitting(rest);
            if (fittingCount == rest.size() && fittingCount < manifestCount && !isRestDue.test(rest)) {
                break;
            }
            int count = Math.max(1, fittingCount);
            batches.add(rest.subList(0, count));
            start += count;
        }
        return batches;
    }

    /** Returns whether further manifests like {@code manifests} would reach the limit on rows before any other. */
    boolean isLimitedByRows(List<TrackedManifest> manifests) {
        double rowShare = sumManifests(manifests, manifest -> ManifestCounts.countLiveRows(manifest.info)) / rowCount;
        return manifests.size() <= rowShare * manifestCount
                && sumManifests(manifests, manifest -> manifest.info.getSizeBytes()) <= rowShare * manifestBytes
                && sumManifests(manifests, TrackedManifest::getFileCount) <= rowShare * fileCount;
    }

    private static double sumManifests(List<TrackedManifest> manifests, ToLongFunction<TrackedManifest> function) {
        return (double) manifests.stream().mapToLong(function).sum();
    }

    /** Returns the length of the longest prefix of {@code manifests} that is within the limits. */
    int countFitting(List<TrackedManifest> manifests) {
        long totalBytes = 0;
        long totalFileCount = 0;
        long totalRowCount = 0;
        int count = 0;
        for (TrackedManifest manifest : manifests) {
            totalBytes += manifest.info.getSizeBytes();
            totalFileCount += manifest.getFileCount();
            totalRowCount += ManifestCounts.countLiveRows(manifest.info);
            if (count == manifestCount
                    || totalBytes > manifestBytes
                    || totalFileCount > fileCount
                    || totalRowCount > rowCount) {
                break;
            }
            count++;
        }
        return count;
    }
}
