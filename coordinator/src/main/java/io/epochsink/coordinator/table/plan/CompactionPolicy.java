package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Comparators;
import io.epochsink.table.api.CompactionStage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Which data manifests are due for a rewrite at one moment. journal/compaction-levels.md has the reasons.
 *
 * @param interval the longest wait of a new manifest
 * @param idleTime how long ago the table last got a new manifest
 * @param isSettled whether the table is idle, and none of its manifests is transient
 * @param newManifestCount the number of new manifests in the head, including the inputs of running tasks
 * @param finalRowCount the expected number of rows in a file of the target size
 */
record CompactionPolicy(
        Duration interval,
        Duration idleTime,
        boolean isSettled,
        long newManifestCount,
        long finalRowCount,
        long inactiveSequenceNumber,
        long nowNanos) {
    // These are multiples of the interval.
    static final int IDLE_INTERVALS = 3;
    static final int MAX_MERGED_AGE_INTERVALS = 60;

    static final int NEW_MANIFESTS_PER_BATCH = 100;
    /**
     * Every commit writes, and every query reads, the list of all manifests. While more new ones than this wait, a merge
     * combines only the manifests, which is much faster, and leaves their files to the final encoding.
     */
    static final int MAX_WAITING_NEW_MANIFESTS = 1_000;

    private static final Duration MIN_SCALED_INTERVAL = Duration.ofMillis(100);
    private static final int FAN_IN = 10;
    private static final int MAX_DIRECT_MANIFEST_COUNT = 400;
    private static final int MAX_INPUT_FILE_COUNT = 4_000;
    private static final long LARGE_MANIFEST_BYTES = 2 << 20;
    private static final long MAX_INPUT_BYTES = 8 << 20;
    private static final BatchLimits OPEN_LIMITS =
            new BatchLimits(200, MAX_INPUT_BYTES, Long.MAX_VALUE, Long.MAX_VALUE);
    private static final BatchLimits FINAL_LIMITS =
            new BatchLimits(FAN_IN, MAX_INPUT_BYTES, Long.MAX_VALUE, Long.MAX_VALUE);

    /** {@code level} is that of {@link io.epochsink.table.v1.RewriteTask#getLevel}. */
    record Batch(int level, List<TrackedManifest> inputs, Mode mode) {
        enum Mode {
            COMPACT_FILES,
            KEEP_FILES
        }

        Batch(int level, List<TrackedManifest> inputs) {
            this(level, inputs, Mode.COMPACT_FILES);
        }

        static Batch createSingle(TrackedManifest input) {
            return new Batch(
                    input.stage == CompactionStage.NEW
                            ? CompactionStage.MERGED.getLevel()
                            : Math.max(input.level, CompactionStage.FINAL.getLevel()),
                    List.of(input));
        }
    }

    static Duration scaleInterval(Duration interval, int factor) {
        return Comparators.max(interval, MIN_SCALED_INTERVAL).multipliedBy(factor);
    }

    /** Returns disjoint batches of the manifests of {@code run}, which have one partition spec. They have one level, but new ones count as merged. */
    List<Batch> planLevel(int level, ManifestOrder.Run run) {
        List<TrackedManifest> manifests = run.manifests();
        return switch (CompactionStage.ofLevel(level)) {
            case NEW, MERGED -> planNewData(manifests, run.isClosed());
            case OPEN -> createBatches(CompactionStage.FINAL.getLevel(), selectOpen(manifests));
            // The smallest first, so that few manifests are pending at a time.
            case PENDING ->
                sortBySize(manifests).stream().map(Batch::createSingle).toList();
            case FINAL -> createBatches(level + 1, FINAL_LIMITS.splitManifests(selectSmall(manifests), rest -> false));
        };
    }

    /** New manifests need no merge if they soon fill a final file. Merged ones are older, and go first. */
    private List<Batch> planNewData(List<TrackedManifest> manifests, boolean isClosed) {
        List<TrackedManifest> merged = selectStage(manifests, CompactionStage.MERGED);
        boolean isIdle = idleTime.compareTo(scaleInterval(interval, IDLE_INTERVALS)) >= 0;
        List<TrackedManifest> unmerged = manifests.subList(merged.size(), manifests.size());
        // A single new file has nothing to be merged with.
        boolean needsMerge =
                unmerged.stream().mapToLong(TrackedManifest::getFileCount).sum() > 1;
        if ((isIdle || isClosed) && !needsMerge) {
            return createBatches(CompactionStage.FINAL.getLevel(), splitMerged(manifests, /* isComplete= */ true));
        }
        List<Batch> batches =
                new ArrayList<>(createBatches(CompactionStage.FINAL.getLevel(), splitMerged(merged, isIdle)));
        int plannedCount =
                batches.stream().mapToInt(batch -> batch.inputs().size()).sum();
        List<TrackedManifest> rest = new ArrayList<>(merged.subList(plannedCount, merged.size()));
        rest.addAll(unmerged);
        BatchLimits limits = createFinalLimits(MAX_DIRECT_MANIFEST_COUNT);
        int start = 0;
        for (int fittingCount;
                (fittingCount = limits.countFitting(rest.subList(start, rest.size()))) < rest.size() - start; ) {
            List<TrackedManifest> inputs = rest.subList(start, start + Math.max(1, fittingCount));
            if (!limits.isLimitedByRows(inputs)) {
                break;
            }
            batches.add(createDirectBatch(inputs));
            start += inputs.size();
        }
        List<TrackedManifest> unplanned = selectStage(rest.subList(start, rest.size()), CompactionStage.NEW);
        boolean isFilling = start + limits.countFitting(rest.subList(start, rest.size())) == rest.size()
                && limits.isLimitedByRows(unplanned);
        if (!unplanned.isEmpty() && (!isFilling || hasWaitedOneInterval(unplanned.get(0)))) {
            batches.addAll(createBatches(CompactionStage.MERGED.getLevel(), splitNew(unplanned)));
        }
        return batches;
    }

    /** Every commit lists all manifests, so those of a batch are merged if it has found no worker, or if the workers are slow. Their files stay as they are. */
    private Batch createDirectBatch(List<TrackedManifest> inputs) {
        List<TrackedManifest> unmerged = selectStage(inputs, CompactionStage.NEW);
        return unmerged.size() > 1
                        && (newManifestCount > MAX_WAITING_NEW_MANIFESTS
                                || hasWaitedOneInterval(unmerged.get(unmerged.size() - 1)))
                ? new Batch(CompactionStage.MERGED.getLevel(), unmerged, Batch.Mode.KEEP_FILES)
                : new Batch(CompactionStage.FINAL.getLevel(), inputs);
    }

    private boolean hasWaitedOneInterval(TrackedManifest manifest) {
        return manifest.getAge(nowNanos).compareTo(interval) >= 0;
    }

    private BatchLimits createFinalLimits(int manifestCount) {
        return new BatchLimits(
                manifestCount, MAX_INPUT_BYTES, MAX_INPUT_FILE_COUNT, finalRowCount - finalRowCount / 20);
    }

    private static List<TrackedManifest> selectStage(List<TrackedManifest> manifests, CompactionStage stage) {
        return manifests.stream().filter(manifest -> manifest.stage == stage).toList();
    }

    /** Several merged files make one final file, so that its size can come close to the target. */
    private List<List<TrackedManifest>> splitNew(List<TrackedManifest> manifests) {
        return new BatchLimits(NEW_MANIFESTS_PER_BATCH, MAX_INPUT_BYTES, MAX_INPUT_FILE_COUNT, finalRowCount / 8)
                .splitManifests(manifests, rest -> {
                    boolean hasSeveralFiles = rest.size() > 1 || rest.get(0).getFileCount() > 1;
                    return rest.get(0)
                                    .getAge(nowNanos)
                                    .compareTo(hasSeveralFiles ? interval : scaleInterval(interval, IDLE_INTERVALS))
                            >= 0;
                });
    }

    private List<List<TrackedManifest>> splitMerged(List<TrackedManifest> manifests, boolean isComplete) {
        return createFinalLimits(200)
                .splitManifests(
                        manifests,
                        rest -> isComplete
                                || rest.get(0)
                                                .getAge(nowNanos)
                                                .compareTo(scaleInterval(interval, MAX_MERGED_AGE_INTERVALS))
                                        >= 0);
    }

    /** All open manifests meet in one task, so that late rows find the other small files of their partition. */
    private List<List<TrackedManifest>> selectOpen(List<TrackedManifest> manifests) {
        List<TrackedManifest> sorted = sortBySize(manifests);
        List<TrackedManifest> selected = sorted.subList(0, OPEN_LIMITS.countFitting(sorted));
        if ((isSettled && selected.size() > 1)
                || selected.stream()
                        .anyMatch(manifest -> manifest.analysis.inactiveSequenceNumber() < inactiveSequenceNumber)) {
            return List.of(selected);
        }
        List<TrackedManifest> small = selectSmall(selected);
        return small.size() >= FAN_IN ? List.of(small) : List.of();
    }

    private static List<TrackedManifest> sortBySize(List<TrackedManifest> manifests) {
        return manifests.stream()
                .sorted(Comparator.comparingLong(manifest -> manifest.info.getSizeBytes()))
                .toList();
    }

    private static List<TrackedManifest> selectSmall(List<TrackedManifest> manifests) {
        return manifests.stream()
                .filter(manifest -> manifest.info.getSizeBytes() < LARGE_MANIFEST_BYTES)
                .toList();
    }

    private static List<Batch> createBatches(int level, List<List<TrackedManifest>> inputs) {
        return inputs.stream().map(manifests -> new Batch(level, manifests)).toList();
    }
}
