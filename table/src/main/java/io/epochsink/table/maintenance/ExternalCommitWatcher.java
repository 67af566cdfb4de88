package io.epochsink.table.maintenance;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.commit.LoadedTable;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final String LIST_PREFIX = "/snap-";
    private static final Pattern LIST_NAME = Pattern.compile("(\\d{1,19})-(\\d{1,9})-[^/]+\\.avro");
    /** A quick client usually lands by its second attempt, with no pause. */
    private static final int MIN_ATTEMPT_NUMBER = 3;
    /** An older list was left by a client that has died. */
    private static final Duration MAX_LIST_AGE = Duration.ofMinutes(1);
    /** Covers a slow catalog call, and the resolution of modification times. */
    private static final Duration PAUSE_MARGIN = Duration.ofSeconds(3);

    private static final int MAX_LISTED_OBJECTS = 10_000;

    /** The latest attempt of a commit that is not in the table. {@code duration} is the time since the one before. */
    private record Attempt(long snapshotId, int number, Instant storedAt, Duration duration) {}

    private record Pause(long snapshotId, long startNanos, Duration maxDuration) {}

    private final String table;
    private final ObjectStorage storage;
    private List<Attempt> attempts = List.of();
    private Set<Attempt> servedAttempts = Set.of();
    private @Nullable Pause pause;
    private long nextPauseNanos = System.nanoTime();

    ExternalCommitWatcher(String table, ObjectStorage storage) {
        this.table = table;
        this.storage = storage;
    }

    /** Lists the manifest lists of other clients. It blocks. */
    void findAttempts(LoadedTable view) {
        String prefix = view.getLocations().metadata() + LIST_PREFIX;
        Map<Long, NavigableMap<Integer, Instant>> storeTimes = new HashMap<>();
        for (StoredObject list : Streams.stream(storage.listObjects(prefix))
                .limit(MAX_LISTED_OBJECTS)
                .toList()) {
            Matcher name = LIST_NAME.matcher(list.location().substring(prefix.length()));
            Long snapshotId = name.matches() ? Longs.tryParse(name.group(1)) : null;
            if (snapshotId != null && view.getMetadata().snapshot(snapshotId) == null) {
                storeTimes
                        .computeIfAbsent(snapshotId, id -> new TreeMap<>())
                        .put(Integer.valueOf(name.group(2)), list.modifiedAt());
            }
        }
        Instant cutoff = Instant.now().minus(MAX_LIST_AGE);
        List<Attempt> found = storeTimes.entrySet().stream()
                .flatMap(commit -> findLatestAttempt(commit.getKey(), commit.getValue()).stream())
                .filter(attempt -> attempt.number() >= MIN_ATTEMPT_NUMBER
                        && attempt.storedAt().isAfter(cutoff))
                .toList();
        synchronized (this) {
            attempts = found;
        }
    }

    /** Starts and ends pauses. Each is followed by at least as long without one, so that epochs are never shut out. */
    synchronized boolean isPauseNeeded(LoadedTable view, Duration maxPause) {
        long nowNanos = System.nanoTime();
        List<Attempt> waiting = attempts.stream()
                .filter(attempt -> view.getMetadata().snapshot(attempt.snapshotId()) == null)
                .toList();
        Pause current = pause;
        if (current != null) {
            long elapsedNanos = nowNanos - current.startNanos();
            if (Duration.ofNanos(elapsedNanos).compareTo(current.maxDuration()) >= 0
                    || waiting.stream().noneMatch(attempt -> attempt.snapshotId() == current.snapshotId())) {
                pause = null;
                nextPauseNanos = nowNanos + elapsedNanos;
            }
        } else if (nowNanos - nextPauseNanos >= 0 && !maxPause.isZero()) {
            waiting.stream()
                    .filter(attempt -> !servedAttempts.contains(attempt))
                    .max(Comparator.comparingInt(Attempt::number))
                    .ifPresent(attempt -> startPause(attempt, maxPause));
        }
        return pause != null;
    }

    /** The attempt that is running has probably lost already, so the pause must also cover the next. */
    private void startPause(Attempt attempt, Duration maxPause) {
        Duration duration = Comparators.min(attempt.duration().multipliedBy(2).plus(PAUSE_MARGIN), maxPause);
        LOG.info(
                "Table {}: another client is at attempt {} to commit snapshot {}, so commits pause for up to {} ms",
                table,
                attempt.number(),
                attempt.snapshotId(),
                duration.toMillis());
        pause = new Pause(attempt.snapshotId(), System.nanoTime(), duration);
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
