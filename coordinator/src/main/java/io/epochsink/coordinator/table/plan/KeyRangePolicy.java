package io.epochsink.coordinator.table.plan;

import io.epochsink.coordinator.table.plan.CompactionPolicy.Batch;
import io.epochsink.table.api.CompactionStage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Plans the key-range pass. Only a task sees the partitions of files, so one reads the manifests of all final files that have not
 * had the pass, and puts each group that is due into a pending manifest. Another task sorts that.
 */
record KeyRangePolicy(long inactiveSequenceNumber) {
    private static final BatchLimits SELECTION_LIMITS = new BatchLimits(200, 8 << 20, Long.MAX_VALUE, Long.MAX_VALUE);

    /** Returns disjoint batches of {@code manifests}, the selections first. */
    List<Batch> planBatches(List<TrackedManifest> manifests) {
        List<Batch> batches = new ArrayList<>();
        manifests.stream()
                .filter(manifest -> manifest.stage == CompactionStage.FINAL
                        && manifest.level < CompactionStage.KEY_RANGE_FINISHED_LEVEL)
                .sorted(Comparator.comparing(manifest -> !isSelectionDue(manifest)))
                .collect(
                        Collectors.groupingBy(manifest -> manifest.info.getSpecId(), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(candidates -> isSelectionDue(candidates.get(0)))
                .map(candidates -> candidates.subList(0, Math.max(1, SELECTION_LIMITS.countFitting(candidates))))
                .forEach(inputs -> batches.add(createBatch(inputs)));
        manifests.stream()
                .filter(manifest -> manifest.stage == CompactionStage.KEY_RANGE_PENDING)
                .forEach(manifest -> batches.add(createBatch(List.of(manifest))));
        return batches;
    }

    private boolean isSelectionDue(TrackedManifest manifest) {
        return manifest.info.getMinSequenceNumber() <= inactiveSequenceNumber
                && manifest.analysis.keyRangeSequenceNumber() < inactiveSequenceNumber;
    }

    private static Batch createBatch(List<TrackedManifest> inputs) {
        return new Batch(CompactionStage.KEY_RANGE_FINISHED_LEVEL, inputs, Batch.Mode.SORT_KEY_RANGES);
    }
}
