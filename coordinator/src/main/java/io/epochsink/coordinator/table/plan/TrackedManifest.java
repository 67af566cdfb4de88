package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Comparators;
import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.CompactionStage;
import io.epochsink.table.api.ManifestCounts;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.v1.ManifestInfo;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A manifest of the head of {@code main}, and what rewrite planning has learned about it. */
final class TrackedManifest {
    /** After this many failures a manifest is tried alone, so that one bad file does not block its neighbours. */
    private static final int MAX_SHARED_FAILURES = 3;

    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofSeconds(1), Duration.ofSeconds(512));

    /**
     * What tasks have established about a manifest. Manifests are immutable, so it stays true, also after a rollback.
     *
     * @param inactiveSequenceNumber that of the latest task that grouped its files
     * @param isAffectedByDeletes by the location of each delete manifest that was examined, whether it may delete a row
     */
    record ManifestAnalysis(long inactiveSequenceNumber, Map<String, Boolean> isAffectedByDeletes) {
        static final ManifestAnalysis NONE = new ManifestAnalysis(0, Map.of());
    }

    final ManifestInfo info;
    final CompactionStage stage;
    /** Distinguishes final manifests by how often they were merged. */
    final int level;

    ManifestAnalysis analysis;

    private final long firstSeenNanos;
    private long firstDeleteNanos;
    private long retryNanos;
    private int failureCount;

    /** Since when every plan has had a task for it; null if the last had none. */
    private @Nullable Long dueNanos;

    TrackedManifest(ManifestInfo info, int level, ManifestAnalysis analysis, long nowNanos) {
        this.info = info;
        stage = CompactionStage.ofLevel(level);
        this.level = stage == CompactionStage.FINAL ? level : stage.getLevel();
        // The task that wrote a pending manifest has not examined its files.
        this.analysis = stage == CompactionStage.PENDING ? ManifestAnalysis.NONE : analysis;
        firstSeenNanos = nowNanos;
        firstDeleteNanos = nowNanos;
        retryNanos = nowNanos;
    }

    Duration getAge(long nowNanos) {
        return Duration.ofNanos(nowNanos - firstSeenNanos);
    }

    void setDue(boolean isDue, long nowNanos) {
        if (!isDue) {
            dueNanos = null;
        } else if (dueNanos == null) {
            dueNanos = nowNanos;
        }
    }

    /** Returns for how long this transient manifest has needed a rewrite. It is negative while merged files wait for more data. */
    Duration getBacklogAge(Duration maxMergedAge, long nowNanos) {
        if (stage != CompactionStage.MERGED) {
            return getAge(nowNanos);
        }
        Duration overdueTime = getAge(nowNanos).minus(maxMergedAge);
        return dueNanos == null ? overdueTime : Comparators.max(overdueTime, Duration.ofNanos(nowNanos - dueNanos));
    }

    /** Returns the age of the oldest unexamined delete that this delete manifest may hold. */
    Duration getDeleteAge(long nowNanos) {
        return Duration.ofNanos(nowNanos - firstDeleteNanos);
    }

    void inheritDeleteAge(TrackedManifest replaced) {
        if (replaced.firstDeleteNanos - firstDeleteNanos < 0) {
            firstDeleteNanos = replaced.firstDeleteNanos;
        }
    }

    long getFileCount() {
        return ManifestCounts.countLiveFiles(info);
    }

    /** Returns whether it awaits a rewrite whatever else happens. */
    boolean isTransient() {
        return !info.getHoldsDeleteFiles() && (hasNewData() || stage == CompactionStage.PENDING);
    }

    /** Returns whether it lists staged or merged data files. */
    boolean hasNewData() {
        return !info.getHoldsDeleteFiles() && (stage == CompactionStage.NEW || stage == CompactionStage.MERGED);
    }

    /** Returns whether {@code deletes} may delete a row of this data manifest; nothing if no task has examined that. */
    Optional<Boolean> findDeleteEffect(ManifestInfo deletes) {
        return Rewrite.mayDeleteFrom(deletes, info)
                ? Optional.ofNullable(analysis.isAffectedByDeletes().get(deletes.getLocation()))
                : Optional.of(false);
    }

    void recordFailure(long nowNanos) {
        retryNanos = nowNanos + BACKOFF.getDelay(failureCount++).toNanos();
    }

    void recordSuccess() {
        failureCount = 0;
    }

    boolean hasFailed() {
        return failureCount > 0;
    }

    boolean isIsolated() {
        return failureCount >= MAX_SHARED_FAILURES;
    }

    boolean isBackingOff(long nowNanos) {
        return nowNanos - retryNanos < 0;
    }
}
