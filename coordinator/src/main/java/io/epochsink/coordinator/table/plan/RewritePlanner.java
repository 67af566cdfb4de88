package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.epochsink.coordinator.table.plan.CompactionPolicy.Batch;
import io.epochsink.coordinator.table.plan.ManifestOrder.Run;
import io.epochsink.coordinator.table.plan.TrackedManifest.ManifestAnalysis;
import io.epochsink.protocol.v1.TableStatus;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.MaintenanceSettings.Rewrites;
import io.epochsink.table.api.MaintenanceStore.LiveManifest;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.SnapshotInfo;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Plans rewrites from the manifest list and the results of earlier rewrites. The committer thus never reads a manifest
 * entry, and its work does not grow with the file rate.
 */
final class RewritePlanner {
    /** A partition counts as inactive after one to two such periods without data, in multiples of the interval. */
    private static final int ACTIVITY_PERIOD_INTERVALS = 120;

    /** Smaller outputs are mostly footers and dictionaries, and say little about the size of a row. */
    private static final long MIN_SAMPLE_ROWS_PER_FILE = 10_000;

    /** The manifests of the head by location, oldest first. */
    private Map<String, TrackedManifest> manifests = Map.of();

    /** For the outputs of rewrites that are not yet in the head. */
    private final Map<String, ManifestAnalysis> outputAnalyses = new HashMap<>();

    private Set<Integer> writableSpecIds = Set.of();
    private Duration maxMergedAge = Duration.ZERO;
    private double finalBytesPerRow;
    private long lastDataNanos;
    private long lastDataSequenceNumber;
    private long periodStartNanos;
    private long periodStartSequenceNumber;
    private long inactiveSequenceNumber;

    private record Tier(int level, int specId) {
        /** Levels whose tasks are short come first, then new data, and then the work that was split off. */
        static final Comparator<Tier> PRIORITY = Comparator.comparing(
                        (Tier tier) -> CompactionStage.ofLevel(tier.level) == CompactionStage.PENDING)
                .thenComparingInt(tier -> -tier.level)
                .thenComparingInt(Tier::specId);
    }

    /** Takes the manifests of the head of {@code main}, newest first. */
    void setManifests(List<LiveManifest> head, long nowNanos) {
        boolean isFirstHead = manifests.isEmpty();
        // The output of a merge has no new rows. It counts as data only while further merges will add to it.
        boolean hasNewManifests = head.stream()
                .anyMatch(live -> live.level() == CompactionStage.NEW.getLevel()
                        && !live.info().getHoldsDeleteFiles()
                        && ManifestCounts.countLiveFiles(live.info()) > 0);
        Map<String, TrackedManifest> updated = new LinkedHashMap<>();
        for (LiveManifest live : Lists.reverse(head)) {
            String location = live.info().getLocation();
            TrackedManifest manifest = manifests.get(location);
            if (manifest == null) {
                manifest = new TrackedManifest(
                        live.info(),
                        live.level(),
                        outputAnalyses.getOrDefault(location, ManifestAnalysis.NONE),
                        nowNanos);
                if (isFirstHead || manifest.hasNewData()) {
                    if (isFirstHead || hasNewManifests) {
                        lastDataNanos = nowNanos;
                    }
                    lastDataSequenceNumber =
                            Math.max(lastDataSequenceNumber, live.info().getSequenceNumber());
                }
            }
            updated.put(location, manifest);
        }
        inheritDeleteAges(updated);
        manifests = updated;
        writableSpecIds = head.stream()
                .filter(LiveManifest::hasWritableSpec)
                .map(live -> live.info().getSpecId())
                .collect(Collectors.toSet());
        if (isFirstHead) {
            startActivityPeriod(nowNanos);
        }
    }

    /** Returns the tasks that are due, by priority. Their inputs are disjoint, and have no location in {@code claimed}. */
    List<RewriteTask.Builder> planTasks(TableVersion table, Set<String> claimed, Rewrites settings, long nowNanos) {
        Predicate<TrackedManifest> isAvailable = manifest -> !claimed.contains(manifest.info.getLocation())
                && !manifest.isBackingOff(nowNanos)
                && isRewritable(manifest);
        DeletePolicy deletes = new DeletePolicy(listManifests(false), listManifests(true));
        boolean isPurgeDue = settings.compactsFiles() && deletes.isPurgeDue(settings.interval(), nowNanos);
        Predicate<TrackedManifest> needsPurge = manifest -> manifest.stage == CompactionStage.PENDING
                || (isPurgeDue && !manifest.isTransient() && deletes.hasUnexaminedDeletes(manifest));
        CompactionPolicy policy = advancePolicy(table, settings, nowNanos);

        List<RewriteTask.Builder> tasks = new ArrayList<>(
                settings.compactsFiles() ? deletes.planDrops(isAvailable, this::isRewritable) : List.of());
        Set<String> verified = Rewrite.getLocations(tasks.stream()
                .flatMap(drop -> drop.getUnaffectedManifestsList().stream())
                .toList());
        List<TrackedManifest> available = deletes.data().stream()
                .filter(isAvailable.and(manifest -> !verified.contains(manifest.info.getLocation())))
                .toList();
        boolean hasManifestBacklog = countNewManifests(available) > CompactionPolicy.MAX_WAITING_NEW_MANIFESTS;
        List<Batch> batches = planBatches(available, new ManifestOrder(deletes.data()), policy, needsPurge);
        Set<TrackedManifest> due =
                batches.stream().flatMap(batch -> batch.inputs().stream()).collect(Collectors.toSet());
        available.forEach(manifest -> manifest.setDue(due.contains(manifest), nowNanos));
        for (Batch batch : batches) {
            boolean isMerge = batch.level() == CompactionStage.MERGED.getLevel();
            boolean keepsFiles = !settings.compactsFiles()
                    || batch.mode() == Batch.Mode.KEEP_FILES
                    || (hasManifestBacklog && isMerge);
            tasks.add(RewriteTask.newBuilder()
                    .addAllInputs(Lists.transform(batch.inputs(), input -> input.info))
                    .setLevel(batch.level())
                    .setKeepsFiles(keepsFiles)
                    .setPurgesDeletedRows(
                            settings.compactsFiles() && batch.inputs().stream().anyMatch(needsPurge))
                    .setTargetFileBytes(settings.targetFileBytes())
                    .setInactiveSequenceNumber(policy.inactiveSequenceNumber())
                    .setFinalBytesPerRow(finalBytesPerRow));
        }
        return tasks;
    }

    void recordResult(Rewrite rewrite) {
        List<TrackedManifest> inputs = findInputs(rewrite.task());
        if (inputs.size() < rewrite.task().getInputsCount()) {
            return;
        }
        ManifestAnalysis analysis = deriveAnalysis(rewrite, inputs);
        if (!rewrite.hasChanges()) {
            recordSuccess(rewrite.task());
            inputs.forEach(input -> input.analysis = analysis);
        }
        List<ManifestInfo> outputs = rewrite.result().getLiveFilesList();
        outputs.forEach(output -> outputAnalyses.put(output.getLocation(), analysis));
        long rowCount =
                outputs.stream().mapToLong(ManifestInfo::getAddedRowCount).sum();
        long fileCount =
                outputs.stream().mapToLong(ManifestInfo::getAddedFileCount).sum();
        if (!CompactionStage.isMerge(rewrite.task()) && rowCount > fileCount * MIN_SAMPLE_ROWS_PER_FILE) {
            finalBytesPerRow = (double) rewrite.result().getAddedBytes() / rowCount;
        }
    }

    /** Forgets the outputs of rewrites that were committed or discarded. */
    void retainOutputs(List<Rewrite> uncommitted) {
        outputAnalyses
                .keySet()
                .retainAll(Rewrite.getLocations(uncommitted.stream()
                        .flatMap(rewrite -> rewrite.result().getLiveFilesList().stream())
                        .toList()));
    }

    /** Causes another purge of the manifests at {@code locations}. One that is not rewritable counts as affected by every present delete. */
    void discardAnalyses(List<String> locations) {
        locations.stream()
                .map(manifests::get)
                .filter(Objects::nonNull)
                .forEach(manifest -> manifest.analysis = isRewritable(manifest)
                        ? ManifestAnalysis.NONE
                        : new ManifestAnalysis(
                                0,
                                listManifests(true).stream()
                                        .collect(Collectors.toMap(
                                                deletes -> deletes.info.getLocation(), deletes -> true))));
    }

    /** A task with outputs has succeeded only once they are verified. */
    void recordSuccess(RewriteTask task) {
        findInputs(task).forEach(TrackedManifest::recordSuccess);
    }

    void recordFailure(RewriteTask task, long nowNanos) {
        findInputs(task).forEach(input -> input.recordFailure(nowNanos));
    }

    boolean hasFailedInput() {
        return manifests.values().stream().anyMatch(TrackedManifest::hasFailed);
    }

    /** The backlog is the new and the pending files, and the merged files that are due for their final encoding. */
    void populateStatus(TableStatus.Builder status, long nowNanos) {
        status.setLiveFileCount(manifests.values().stream()
                .mapToLong(TrackedManifest::getFileCount)
                .sum());
        for (TrackedManifest manifest : listManifests(false)) {
            Duration age = manifest.getBacklogAge(maxMergedAge, nowNanos);
            if (manifest.isTransient() && !age.isNegative() && isRewritable(manifest)) {
                status.setBacklogFileCount(status.getBacklogFileCount() + manifest.getFileCount())
                        .setBacklogAgeMs(Math.max(status.getBacklogAgeMs(), age.toMillis()));
            }
        }
    }

    /** Other clients merge delete manifests and rewrite delete files, which must not postpone the purge of their rows. */
    private void inheritDeleteAges(Map<String, TrackedManifest> updated) {
        List<TrackedManifest> added = updated.values().stream()
                .filter(manifest ->
                        manifest.info.getHoldsDeleteFiles() && !manifests.containsKey(manifest.info.getLocation()))
                .toList();
        if (added.isEmpty()) {
            return;
        }
        DeletePolicy previous = new DeletePolicy(listManifests(false), listManifests(true));
        previous.deletes().stream()
                .filter(replaced ->
                        !updated.containsKey(replaced.info.getLocation()) && previous.isUnexamined(replaced))
                .forEach(replaced -> added.forEach(manifest -> manifest.inheritDeleteAge(replaced)));
    }

    private static List<Batch> planBatches(
            List<TrackedManifest> available,
            ManifestOrder order,
            CompactionPolicy policy,
            Predicate<TrackedManifest> needsPurge) {
        Map<Tier, List<TrackedManifest>> tiers = available.stream()
                .filter(manifest -> !manifest.isIsolated())
                .collect(Collectors.groupingBy(
                        manifest -> new Tier(
                                Math.max(manifest.level, CompactionStage.MERGED.getLevel()), manifest.info.getSpecId()),
                        () -> new TreeMap<>(Tier.PRIORITY),
                        Collectors.toList()));
        List<Batch> batches = new ArrayList<>();
        tiers.forEach((tier, members) -> {
            List<Run> runs = tier.level() < CompactionStage.PENDING.getLevel()
                    ? order.splitRuns(tier.specId(), Set.copyOf(members))
                    : List.of(new Run(members, false));
            runs.forEach(run -> batches.addAll(policy.planLevel(tier.level(), run)));
        });

        Set<TrackedManifest> remaining = new LinkedHashSet<>(available);
        batches.forEach(batch -> batch.inputs().forEach(remaining::remove));
        for (TrackedManifest manifest : remaining) {
            if (needsPurge.test(manifest) || manifest.isIsolated()) {
                batches.add(Batch.createSingle(manifest));
            } else if (!manifest.isTransient() && manifest.info.getAddedFileCount() > 0) {
                // Added entries inherit their snapshot id, which PyIceberg 0.11 misreads. A copy has explicit ones.
                batches.add(0, Batch.createSingle(manifest));
            }
        }
        return batches;
    }

    private CompactionPolicy advancePolicy(TableVersion table, Rewrites settings, long nowNanos) {
        Duration interval = settings.interval();
        maxMergedAge = CompactionPolicy.scaleInterval(interval, CompactionPolicy.MAX_MERGED_AGE_INTERVALS);
        Duration idleTime = Duration.ofNanos(nowNanos - lastDataNanos);
        boolean isSettled =
                idleTime.compareTo(CompactionPolicy.scaleInterval(interval, CompactionPolicy.IDLE_INTERVALS)) >= 0
                        && listManifests(false).stream()
                                .noneMatch(manifest ->
                                        manifest.isTransient() && !manifest.isIsolated() && isRewritable(manifest));
        if (isSettled) {
            inactiveSequenceNumber = lastDataSequenceNumber;
            startActivityPeriod(nowNanos);
        } else if (Duration.ofNanos(nowNanos - periodStartNanos)
                        .compareTo(CompactionPolicy.scaleInterval(interval, ACTIVITY_PERIOD_INTERVALS))
                >= 0) {
            inactiveSequenceNumber = periodStartSequenceNumber;
            startActivityPeriod(nowNanos);
        }
        return new CompactionPolicy(
                interval,
                idleTime,
                isSettled,
                countNewManifests(listManifests(false)),
                (long) (settings.targetFileBytes() / estimateBytesPerRow(table)),
                settings.compactsFiles() ? inactiveSequenceNumber : 0,
                nowNanos);
    }

    private static long countNewManifests(List<TrackedManifest> manifests) {
        return manifests.stream()
                .filter(manifest -> manifest.stage == CompactionStage.NEW)
                .count();
    }

    private boolean isRewritable(TrackedManifest manifest) {
        return writableSpecIds.contains(manifest.info.getSpecId());
    }

    private void startActivityPeriod(long nowNanos) {
        periodStartNanos = nowNanos;
        periodStartSequenceNumber = lastDataSequenceNumber;
    }

    /** A rewrite that does not purge only removes rows, so it keeps what was known of all its inputs. */
    private static ManifestAnalysis deriveAnalysis(Rewrite rewrite, List<TrackedManifest> inputs) {
        Map<String, Boolean> isAffected = new HashMap<>();
        Set<String> used = Set.copyOf(rewrite.result().getUsedDeleteManifestLocationsList());
        for (ManifestInfo deletes : rewrite.task().getDeleteManifestsList()) {
            List<Optional<Boolean>> effects = inputs.stream()
                    .map(input -> input.findDeleteEffect(deletes))
                    .toList();
            if (rewrite.task().getPurgesDeletedRows()) {
                isAffected.put(deletes.getLocation(), used.contains(deletes.getLocation()));
            } else if (effects.stream().allMatch(Optional::isPresent)) {
                isAffected.put(deletes.getLocation(), effects.contains(Optional.of(true)));
            }
        }
        return new ManifestAnalysis(rewrite.task().getInactiveSequenceNumber(), isAffected);
    }

    /** A manifest list has no file sizes, so the table's mean row size stands in until a final file was written. */
    private double estimateBytesPerRow(TableVersion table) {
        if (finalBytesPerRow > 0) {
            return finalBytesPerRow;
        }
        Map<String, String> summary =
                table.findHead().map(SnapshotInfo::summary).orElse(Map.of());
        return Math.max(
                1, (double) readTotal(summary, "total-files-size") / Math.max(1, readTotal(summary, "total-records")));
    }

    private static long readTotal(Map<String, String> summary, String key) {
        return Objects.requireNonNullElse(Longs.tryParse(summary.getOrDefault(key, "")), 0L);
    }

    private List<TrackedManifest> listManifests(boolean holdsDeleteFiles) {
        return manifests.values().stream()
                .filter(manifest ->
                        manifest.info.getHoldsDeleteFiles() == holdsDeleteFiles && manifest.getFileCount() > 0)
                .toList();
    }

    private List<TrackedManifest> findInputs(RewriteTask task) {
        return task.getInputsList().stream()
                .map(input -> manifests.get(input.getLocation()))
                .filter(Objects::nonNull)
                .toList();
    }
}
