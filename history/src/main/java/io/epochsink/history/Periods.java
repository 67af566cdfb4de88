package io.epochsink.history;

import io.epochsink.table.api.TableVersion;
import io.epochsink.table.v1.LogSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the state at which each hour of event time became complete: the first whose source time is past the hour by an allowed lateness. */
final class Periods {
    /** A backfill can complete years in one interval. */
    private static final int MAX_HOURS_PER_STATE = 48;

    private Periods() {}

    /** Returns the states by the start of their hours. It omits an hour that was complete before the first of {@code snapshots}. */
    static NavigableMap<Instant, LogSnapshot> findCompleteHours(List<LogSnapshot> snapshots, Duration lateness) {
        NavigableMap<Instant, LogSnapshot> statesByHour = new TreeMap<>();
        Optional<Instant> openHour = Optional.empty();
        for (int index = 0; index < snapshots.size(); index++) {
            LogSnapshot snapshot = snapshots.get(index);
            Optional<Instant> nextOpenHour = findOpenHour(snapshot, lateness);
            if (snapshot.getChange() == LogSnapshot.Change.CHANGE_ROLLBACK) {
                // Their states may have rows that the table has lost.
                statesByHour.clear();
                openHour = nextOpenHour;
            }
            if (nextOpenHour.isEmpty()) {
                continue;
            }
            Instant end = nextOpenHour.get();
            Instant start = openHour.orElse(end);
            // A new job with earlier events opens these hours again.
            statesByHour.tailMap(end, true).clear();
            LogSnapshot state = preferCompactedState(snapshots, index);
            Stream.iterate(
                            end.minus(1, ChronoUnit.HOURS),
                            hour -> !hour.isBefore(start),
                            hour -> hour.minus(1, ChronoUnit.HOURS))
                    .limit(MAX_HOURS_PER_STATE)
                    .forEach(hour -> statesByHour.put(hour, state));
            openHour = nextOpenHour;
        }
        return statesByHour;
    }

    /** Returns the first hour that {@code snapshot} does not complete; empty if it has no source time. */
    static Optional<Instant> findOpenHour(LogSnapshot snapshot, Duration lateness) {
        return Optional.ofNullable(snapshot.getSummaryMap().get(TableVersion.SOURCE_TIME_PROPERTY))
                .map(time -> Instant.parse(time).minus(lateness).truncatedTo(ChronoUnit.HOURS));
    }

    /** An interval's appends can be followed by the same rows after compaction, which are fewer files to read and to retain. */
    private static LogSnapshot preferCompactedState(List<LogSnapshot> snapshots, int index) {
        LogSnapshot state = snapshots.get(index);
        LogSnapshot next = snapshots.get(Math.min(index + 1, snapshots.size() - 1));
        return next.getChange() == LogSnapshot.Change.CHANGE_APPEND
                        && next.getTimestampUnixMs() == state.getTimestampUnixMs() + 1
                        && next.getSummaryOrDefault("added-data-files", "").equals("0")
                ? next
                : state;
    }
}
