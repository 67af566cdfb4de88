package io.epochsink.coordinator.table.plan;

import io.epochsink.table.api.CompactionStage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The data manifests whose files may still be combined, in the order of their epochs. A rewrite sorts its inputs by their
 * sequence numbers, so one that skipped a manifest would put rows on both sides of that manifest's into one file.
 */
final class ManifestOrder {
    /** A rewrite's output has a sequence number of one of its inputs, and at equal numbers the later stage has the earlier rows. */
    private static final Comparator<TrackedManifest> EPOCH_ORDER = Comparator.comparingLong(
                    ManifestOrder::getFirstSequenceNumber)
            .thenComparingInt(manifest -> -manifest.level);

    /**
     * Consecutive manifests, oldest first, of which no new one precedes a merged one.
     *
     * @param isClosed whether the following epochs are past the merge stage, so that no manifest can join the run
     */
    record Run(List<TrackedManifest> manifests, boolean isClosed) {}

    private final List<TrackedManifest> ordered;

    /** Files of the final size join no later group, and an isolated manifest may never be rewritten. Neither ends a run. */
    ManifestOrder(List<TrackedManifest> dataManifests) {
        ordered = dataManifests.stream()
                .filter(manifest -> manifest.stage != CompactionStage.FINAL && !manifest.isIsolated())
                .sorted(EPOCH_ORDER)
                .toList();
    }

    /** Splits {@code members}, which have the partition spec {@code specId}, at each other manifest of that spec. */
    List<Run> splitRuns(int specId, Set<TrackedManifest> members) {
        List<Run> runs = new ArrayList<>();
        List<TrackedManifest> current = new ArrayList<>();
        for (TrackedManifest manifest : ordered) {
            if (manifest.info.getSpecId() != specId) {
                continue;
            }
            boolean isMember = members.contains(manifest);
            if (!current.isEmpty() && (!isMember || current.get(current.size() - 1).level < manifest.level)) {
                runs.add(new Run(current, !manifest.hasNewData()));
                current = new ArrayList<>();
            }
            if (isMember) {
                current.add(manifest);
            }
        }
        if (!current.isEmpty()) {
            runs.add(new Run(current, false));
        }
        return runs;
    }

    private static long getFirstSequenceNumber(TrackedManifest manifest) {
        return manifest.info.hasMinSequenceNumber() && !manifest.info.getHasUntrustedMinSequenceNumber()
                ? manifest.info.getMinSequenceNumber()
                : manifest.info.getSequenceNumber();
    }
}
