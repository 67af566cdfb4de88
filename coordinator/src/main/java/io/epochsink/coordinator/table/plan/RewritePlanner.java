package io.epochsink.coordinator.table.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.MaintenanceSettings.Rewrites;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.v1.ManifestInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Chooses which manifests to rewrite together, from the manifest list alone. The committer thus never reads an entry,
 * and its work does not grow with the file rate.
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

    /** The rewritable manifests of the head, oldest first. */
    private List<MaintenanceStore.LiveManifest> manifests = List.of();

    private long liveFileCount;

    /** {@code level} is that of the output. */
    record Batch(int level, List<ManifestInfo> inputs) {}

    private record Tier(int level, int specId) {}

    private static final class ManifestState {
        final long firstSeenNanos;
        long retryNanos;
        int failureCount;

        /** A rewrite of this manifest alone changes nothing. */
        boolean examined;

        ManifestState(long nowNanos) {
            firstSeenNanos = nowNanos;
            retryNanos = nowNanos;
        }
    }

    /** Takes the manifests of the head of {@code main}, newest first. */
    void setManifests(List<MaintenanceStore.LiveManifest> head, long nowNanos) {
        liveFileCount = head.stream()
                .mapToLong(manifest -> ManifestCounts.countLiveFiles(manifest.info()))
                .sum();
        manifests = Lists.reverse(head).stream()
                .filter(RewritePlanner::isRewritable)
                .toList();
        Set<String> locations = Rewrite.getLocations(Lists.transform(manifests, MaintenanceStore.LiveManifest::info));
        states.keySet().retainAll(locations);
        locations.forEach(location -> states.computeIfAbsent(location, unused -> new ManifestState(nowNanos)));
    }

    /** Returns the batches that are due, lowest level first. They hold no manifest whose location is in {@code claimed}. */
    List<Batch> planBatches(TableVersion table, Set<String> claimed, Rewrites settings, long nowNanos) {
        Map<Tier, List<ManifestInfo>> tiers =
                new TreeMap<>(Comparator.comparingInt(Tier::level).thenComparingInt(Tier::specId));
        List<Batch> singles = new ArrayList<>();
        for (MaintenanceStore.LiveManifest live : manifests) {
            ManifestInfo manifest = live.info();
            ManifestState state = getState(manifest);
            if (claimed.contains(manifest.getLocation()) || nowNanos - state.retryNanos < 0) {
                continue;
            }
            int level = live.level();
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

    /** The backlog is level 0, unless a rewrite of it would change nothing. */
    void populateStatus(TableStatus.Builder status, long nowNanos) {
        status.setLiveFileCount(liveFileCount);
        List<ManifestInfo> backlog = manifests.stream()
                .filter(manifest -> manifest.level() == 0)
                .map(MaintenanceStore.LiveManifest::info)
                .filter(manifest -> !getState(manifest).examined)
                .toList();
        if (!backlog.isEmpty() && canChange(backlog)) {
            status.setBacklogFileCount(backlog.stream()
                            .mapToLong(ManifestCounts::countLiveFiles)
                            .sum())
                    .setBacklogAgeMs(TimeUnit.NANOSECONDS.toMillis(nowNanos - getState(backlog.get(0)).firstSeenNanos));
        }
    }

    boolean hasFailedInput() {
        return states.values().stream().anyMatch(state -> state.failureCount > 0);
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
            fileCount += ManifestCounts.countLiveFiles(manifest);
            rowCount += ManifestCounts.countLiveRows(manifest);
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
        return inputs.size() > 1
                || (ManifestCounts.countLiveFiles(inputs.get(0)) > 1 && !getState(inputs.get(0)).examined);
    }

    /** A manifest list has no file sizes, so a batch's bytes are limited through the table's mean row size. */
    private static long computeBatchRowCount(TableVersion table, Rewrites settings) {
        Map<String, String> summary =
                table.findHead().map(SnapshotInfo::summary).orElse(Map.of());
        double bytesPerRow =
                (double) readTotal(summary, "total-files-size") / Math.max(1, readTotal(summary, "total-records"));
        return (long) (settings.targetFileBytes() / Math.max(1, bytesPerRow));
    }

    private static long readTotal(Map<String, String> summary, String key) {
        return Objects.requireNonNullElse(Longs.tryParse(summary.getOrDefault(key, "")), 0L);
    }

    private static boolean isRewritable(MaintenanceStore.LiveManifest manifest) {
        return manifest.hasWritableSpec()
                && !manifest.info().getHoldsDeleteFiles()
                && ManifestCounts.countLiveFiles(manifest.info()) > 0;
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
