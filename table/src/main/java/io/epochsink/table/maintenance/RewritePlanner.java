package io.epochsink.table.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.commit.LoadedTable;
import io.epochsink.table.definition.MaintenanceSettings.Rewrites;
import io.epochsink.table.metadata.Manifests;
import io.epochsink.table.v1.ManifestInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.util.PropertyUtil;

/**
 * Chooses which manifests to rewrite together, from the manifest list alone. The committer thus never reads an entry,
 * and its work does not grow with the file rate. Not thread-safe.
 *
 * <p>Level 0 holds the manifests of epochs and of other clients. They are rewritten in batches of a few thousand files.
 * Ten manifests of a higher level become one of the next, until a manifest is large enough to be final.
 */
final class RewritePlanner {
    private static final int FAN_IN = 10;
    private static final long BATCH_FILE_COUNT = 4_000;
    private static final int BATCH_MANIFEST_COUNT = 200;
    private static final long FINAL_MANIFEST_BYTES = 2 << 20;
    /** After this many failures a manifest is tried alone, so that one bad file does not block its neighbours. */
    private static final int MAX_SHARED_FAILURES = 3;

    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(1), Duration.ofSeconds(512));

    private final Map<String, ManifestState> states = new HashMap<>();

    /** {@code level} is that of the output. */
    record Batch(int level, List<ManifestInfo> inputs) {}

    private record Tier(int level, int specId) {}

    private static final class ManifestState {
        final long firstSeenNanos;
        long retryNanos;
        int failureCount;
        /** It is an input of a rewrite that is running or waits for its commit. */
        boolean claimed;
        /** A rewrite of this manifest alone changes nothing. */
        boolean examined;

        ManifestState(long nowNanos) {
            firstSeenNanos = nowNanos;
            retryNanos = nowNanos;
        }
    }

    /** Returns the batches that are due, lowest level first. The caller claims those that it starts. */
    List<Batch> planBatches(LoadedTable table, List<ManifestInfo> manifests, Rewrites settings, long nowNanos) {
        states.keySet()
                .retainAll(manifests.stream().map(ManifestInfo::getLocation).collect(Collectors.toSet()));
        Map<Tier, List<ManifestInfo>> tiers =
                new TreeMap<>(Comparator.comparingInt(Tier::level).thenComparingInt(Tier::specId));
        List<Batch> singles = new ArrayList<>();
        // A manifest list has the newest first.
        for (ManifestInfo manifest : Lists.reverse(manifests)) {
            ManifestState state = states.computeIfAbsent(manifest.getLocation(), unused -> new ManifestState(nowNanos));
            if (state.claimed || nowNanos - state.retryNanos < 0 || !isRewritable(table, manifest)) {
                continue;
            }
            int level = table.getLocations().getManifestLevel(manifest.getLocation());
            boolean isLarge = manifest.getSizeBytes() >= FINAL_MANIFEST_BYTES;
            if (!isLarge && state.failureCount < MAX_SHARED_FAILURES) {
                tiers.computeIfAbsent(new Tier(level, manifest.getSpecId()), unused -> new ArrayList<>())
                        .add(manifest);
            } else if (!state.examined && (level == 0 || !isLarge)) {
                // Another client's manifest merge may have put new small files into a large manifest.
                singles.add(new Batch(level + 1, List.of(manifest)));
            }
        }
        List<Batch> batches = new ArrayList<>();
        tiers.forEach((tier, members) -> {
            if (tier.level() == 0) {
                planFirstLevel(members, computeBatchRowCount(table, settings), settings.interval(), nowNanos, batches);
            } else {
                Lists.partition(members, FAN_IN).stream()
                        .filter(inputs -> inputs.size() == FAN_IN)
                        .forEach(inputs -> batches.add(new Batch(tier.level() + 1, inputs)));
            }
        });
        batches.addAll(singles);
        return batches;
    }

    void claimManifests(List<ManifestInfo> inputs) {
        updateStates(inputs, state -> state.claimed = true);
    }

    void releaseManifests(List<ManifestInfo> inputs) {
        updateStates(inputs, state -> state.claimed = false);
    }

    void recordUnchanged(List<ManifestInfo> inputs) {
        updateStates(inputs, state -> {
            state.examined = true;
            state.failureCount = 0;
        });
    }

    void recordFailure(List<ManifestInfo> inputs, long nowNanos) {
        updateStates(
                inputs,
                state -> state.retryNanos =
                        nowNanos + BACKOFF.getDelay(state.failureCount++).toNanos());
    }

    private void planFirstLevel(
            List<ManifestInfo> members, long batchRowCount, Duration interval, long nowNanos, List<Batch> batches) {
        List<ManifestInfo> inputs = new ArrayList<>();
        long fileCount = 0;
        long rowCount = 0;
        for (ManifestInfo manifest : members) {
            inputs.add(manifest);
            fileCount += Manifests.countLiveFiles(manifest);
            rowCount += Manifests.countLiveRows(manifest);
            boolean isFull =
                    fileCount >= BATCH_FILE_COUNT || inputs.size() >= BATCH_MANIFEST_COUNT || rowCount >= batchRowCount;
            if (isFull && canChange(inputs)) {
                batches.add(new Batch(1, inputs));
                inputs = new ArrayList<>();
                fileCount = 0;
                rowCount = 0;
            }
        }
        if (!inputs.isEmpty()
                && canChange(inputs)
                && nowNanos - getState(inputs.get(0)).firstSeenNanos
                        >= TimeUnit.MILLISECONDS.toNanos(interval.toMillis())) {
            batches.add(new Batch(1, inputs));
        }
    }

    private boolean canChange(List<ManifestInfo> inputs) {
        return inputs.size() > 1 || (Manifests.countLiveFiles(inputs.get(0)) > 1 && !getState(inputs.get(0)).examined);
    }

    /** A manifest list has no file sizes, so a batch's bytes are limited through the table's mean row size. */
    private static long computeBatchRowCount(LoadedTable table, Rewrites settings) {
        Map<String, String> summary =
                Objects.requireNonNullElse(table.getMetadata().currentSnapshot().summary(), Map.of());
        double bytesPerRow = (double) PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_FILE_SIZE_PROP, 0)
                / Math.max(1, PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_RECORDS_PROP, 0));
        return (long) (settings.targetFileBytes() / Math.max(1, bytesPerRow));
    }

    /** Partition values whose source column was dropped have no type, and so cannot be written again. */
    private static boolean isRewritable(LoadedTable table, ManifestInfo manifest) {
        PartitionSpec spec = table.getMetadata().spec(manifest.getSpecId());
        return !manifest.getHoldsDeleteFiles()
                && Manifests.countLiveFiles(manifest) > 0
                && spec.fields().stream()
                        .allMatch(field -> table.getMetadata().schema().findField(field.sourceId()) != null);
    }

    private ManifestState getState(ManifestInfo manifest) {
        return requireNonNull(states.get(manifest.getLocation()));
    }

    private void updateStates(List<ManifestInfo> manifests, Consumer<ManifestState> update) {
        manifests.stream()
                .map(manifest -> states.get(manifest.getLocation()))
                .filter(Objects::nonNull)
                .forEach(update);
    }
}
