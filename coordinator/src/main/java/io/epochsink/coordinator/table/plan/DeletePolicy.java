package io.epochsink.coordinator.table.plan;

import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteTask;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * When deleted rows are purged from data files, and when delete files are dropped.
 *
 * @param data every data manifest of the head
 * @param deletes every delete manifest of the head, oldest first
 */
record DeletePolicy(List<TrackedManifest> data, List<TrackedManifest> deletes) {
    /** A purge makes concurrent corrections of the same files fail, and corrections tend to come in series. */
    private static final int MIN_DELETE_AGE_INTERVALS = 6;

    private static final int MAX_DELETE_AGE_INTERVALS = 120;
    private static final int MAX_DROPPED_MANIFEST_COUNT = 100;

    boolean isPurgeDue(Duration interval, long nowNanos) {
        Duration minAge = CompactionPolicy.scaleInterval(interval, MIN_DELETE_AGE_INTERVALS);
        Duration maxAge = CompactionPolicy.scaleInterval(interval, MAX_DELETE_AGE_INTERVALS);
        return deletes.stream().allMatch(manifest -> manifest.getAge(nowNanos).compareTo(minAge) >= 0)
                || deletes.stream()
                        .filter(manifest -> manifest.getDeleteAge(nowNanos).compareTo(maxAge) >= 0)
                        .anyMatch(this::isUnexamined);
    }

    /** Returns whether no task has compared {@code deleteManifest} with some data manifest. */
    boolean isUnexamined(TrackedManifest deleteManifest) {
        return data.stream()
                .anyMatch(manifest ->
                        manifest.findDeleteEffect(deleteManifest.info).isEmpty());
    }

    boolean hasUnexaminedDeletes(TrackedManifest manifest) {
        return deletes.stream()
                .anyMatch(other -> manifest.findDeleteEffect(other.info).isEmpty());
    }

    /**
     * Returns tasks that drop the available delete manifests that are known to delete no live row. A task verifies that, and a
     * rewrite of a data manifest that it reads voids its result. So those must be available too. No other task examines a manifest that is not rewritable.
     */
    List<RewriteTask.Builder> planDrops(
            Predicate<TrackedManifest> isAvailable, Predicate<TrackedManifest> isRewritable) {
        Map<Integer, List<ManifestInfo>> unusedBySpec = deletes.stream()
                .filter(isAvailable)
                .map(manifest -> manifest.info)
                .filter(info -> data.stream()
                        .noneMatch(manifest -> manifest.findDeleteEffect(info).orElse(isRewritable.test(manifest))))
                .filter(info -> data.stream()
                        .filter(manifest -> Rewrite.mayDeleteFrom(info, manifest.info))
                        .filter(isRewritable)
                        .allMatch(isAvailable))
                .limit(MAX_DROPPED_MANIFEST_COUNT)
                .collect(Collectors.groupingBy(ManifestInfo::getSpecId, TreeMap::new, Collectors.toList()));
        return unusedBySpec.values().stream().map(this::createDropTask).toList();
    }

    private RewriteTask.Builder createDropTask(List<ManifestInfo> unused) {
        RewriteTask.Builder task =
                RewriteTask.newBuilder().addAllInputs(unused).setLevel(CompactionStage.FINAL.getLevel());
        for (TrackedManifest manifest : data) {
            if (unused.stream().anyMatch(info -> Rewrite.mayDeleteFrom(info, manifest.info))) {
                task.addUnaffectedManifests(manifest.info);
            }
        }
        return task;
    }
}
