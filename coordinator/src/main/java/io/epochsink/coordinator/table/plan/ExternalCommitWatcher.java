package io.epochsink.coordinator.table.plan;

import com.google.common.collect.Comparators;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices another client whose commit keeps losing to ours, and asks for a pause in which it can land.
 *
 * <p>A catalog tells nobody of a lost commit. But Iceberg's Java library stores a manifest list for each attempt, named
 * {@code snap-SNAPSHOT_ID-ATTEMPT-UUID.avro}, and deletes them only when it succeeds or gives up. See
 * journal/external-commits.md.
 */
final class ExternalCommitWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(ExternalCommitWatcher.class);

    /** A quick client usually lands by its second attempt, with no pause. */
    private static final int MIN_ATTEMPT_NUMBER = 3;
    /** An older list was left by a client that has died. */
    private static final Duration MAX_LIST_AGE = Duration.ofMinutes(1);
    /** Covers a slow catalog call, and the resolution of modification times. */
    private static final Duration PAUSE_MARGIN = Duration.ofSeconds(3);

    private static final Duration SEARCH_INTERVAL = Duration.ofSeconds(1);

    /** The latest attempt of a commit that is not in the table. {@code duration} is the time since the one before. */
    private record Attempt(long snapshotId, int number, Instant storedAt, Duration duration) {}

    private record Pause(long snapshotId, long startNanos, Duration maxDuration) {}

    private final PlannerContext context;
    private final CallSlot listings;
    private List<Attempt> attempts = List.of();
    private Set<Attempt> servedAttempts = Set.of();
    private @Nullable Pause pause;
    private long nextPauseNanos;

    ExternalCommitWatcher(PlannerContext context) {
        this.context = context;
        listings = new CallSlot(context, "list other clients' commit attempts");
        nextPauseNanos = context.loop().getNanoTime();
    }

    void advanceState(TableView view, Duration maxPause) {
        if (!maxPause.isZero() && listings.isDue(SEARCH_INTERVAL)) {
            listings.startCall(context.store().listCommitAttempts(view), this::recordAttempts);
        }
        updatePause(view.getVersion(), maxPause);
    }

    boolean isPausing() {
        return pause != null && context.loop().getElapsed(pause.startNanos()).compareTo(pause.maxDuration()) < 0;
    }

    private void recordAttempts(List<MaintenanceStore.CommitAttempt> listed) {
        Map<Long, NavigableMap<Integer, Instant>> storeTimes = new TreeMap<>();
        listed.forEach(attempt -> storeTimes
                .computeIfAbsent(attempt.snapshotId(), id -> new TreeMap<>())
                .put(attempt.number(), attempt.storedAt()));
        Instant cutoff = Instant.ofEpochMilli(context.loop().getUnixMillis()).minus(MAX_LIST_AGE);
        attempts = storeTimes.entrySet().stream()
                .flatMap(commit -> findLatestAttempt(commit.getKey(), commit.getValue()).stream())
                .filter(attempt -> attempt.number() >= MIN_ATTEMPT_NUMBER
                        && attempt.storedAt().isAfter(cutoff))
                .toList();
    }

    /** Starts and ends pauses. Each is followed by at least as long without one, so that epochs are never shut out. */
    private void updatePause(TableVersion version, Duration maxPause) {
        long nowNanos = context.loop().getNanoTime();
        List<Attempt> waiting = attempts.stream()
                .filter(attempt -> !version.snapshots().containsKey(attempt.snapshotId()))
                .toList();
        Pause current = pause;
        if (current != null) {
            long elapsedNanos = nowNanos - current.startNanos();
            if (!isPausing() || waiting.stream().noneMatch(attempt -> attempt.snapshotId() == current.snapshotId())) {
                pause = null;
                nextPauseNanos = nowNanos + elapsedNanos;
            }
        } else if (nowNanos - nextPauseNanos >= 0 && !maxPause.isZero()) {
            waiting.stream()
                    .filter(attempt -> !servedAttempts.contains(attempt))
                    .max(Comparator.comparingInt(Attempt::number))
                    .ifPresent(attempt -> startPause(attempt, maxPause));
        }
    }

    /** The attempt that is running has probably lost already, so the pause must also cover the next. */
    private void startPause(Attempt attempt, Duration maxPause) {
        Duration duration = Comparators.min(attempt.duration().multipliedBy(2).plus(PAUSE_MARGIN), maxPause);
        LOG.info(
                "Table {}: another client is at attempt {} to commit snapshot {}, so commits pause for up to {} ms",
                context.table(),
                attempt.number(),
                attempt.snapshotId(),
                duration.toMillis());
        pause = new Pause(attempt.snapshotId(), context.loop().getNanoTime(), duration);
        servedAttempts = attempts.stream()
                .filter(other -> other.equals(attempt) || servedAttempts.contains(other))
                .collect(Collectors.toSet());
    }

    private static Optional<Attempt> findLatestAttempt(long snapshotId, NavigableMap<Integer, Instant> storeTimes) {
        Map.Entry<Integer, Instant> latest = storeTimes.lastEntry();
        return Optional.ofNullable(storeTimes.lowerEntry(latest.getKey()))
                .map(previous -> new Attempt(
                        snapshotId,
                        latest.getKey(),
                        latest.getValue(),
                        Duration.between(previous.getValue(), latest.getValue()).abs()));
    }
}
