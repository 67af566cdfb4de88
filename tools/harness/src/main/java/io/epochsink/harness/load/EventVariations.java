package io.epochsink.harness.load;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.epochsink.harness.scenario.Scenario;
import io.epochsink.harness.util.WallClock;
import io.epochsink.sources.events.EventModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** What the harness's producers change in the events of one job's model: their times, and further keys. */
public final class EventVariations {
    private static final Duration NEW_KEY_INTERVAL = Duration.ofSeconds(10);
    private static final Duration BACKFILL_SPAN = Duration.ofDays(90);
    private static final List<Duration> CLOCK_ERRORS = List.of(Duration.ofSeconds(30), Duration.ofMinutes(30));

    private final String job;
    private final EventModel model;
    private final Scenario.Load load;
    private final long loadStartMicros;
    private final boolean isProduced;
    private final boolean addsColumns;
    private final List<Scenario.Burst> bursts;

    EventVariations(String job, EventModel model, RunPlan plan, boolean addsColumns) {
        this.job = job;
        this.model = model;
        this.load = plan.scenario().load();
        this.loadStartMicros = plan.getLoadStartMicros();
        this.isProduced = plan.getSource(job) != Scenario.Source.GENERATOR;
        this.addsColumns = addsColumns;
        this.bursts = job.equals(JobLoad.NOISY_JOB) ? load.noisyBursts() : List.of();
    }

    static String getExtraColumnName(int index) {
        return "wide_" + index;
    }

    /** Returns what is added to the event time of the model. */
    long getTimeShiftMicros(int slice, long offset) {
        if (isInBurst(Scenario.BurstType.BACKFILL, slice, offset)) {
            return -(long) (drawFraction("age", slice, offset) * (double) WallClock.toMicros(BACKFILL_SPAN));
        }
        return isDrawn("clock", load.wrongClockFraction(), slice, offset)
                ? WallClock.toMicros(CLOCK_ERRORS.get((int) (offset % CLOCK_ERRORS.size())))
                : 0;
    }

    /** Returns the event's keys beyond those of the model. Each value depends on its key and its event. */
    public Map<String, String> createExtraFields(int slice, long offset) {
        if (!isProduced) {
            return Map.of();
        }
        List<String> keys = new ArrayList<>();
        for (int index = 0; index < load.extraColumns(); index++) {
            keys.add(getExtraColumnName(index));
        }
        if (hasNewKey(slice, offset)) {
            keys.add(getNewKey(getKeyIndex(model.getScheduledMicros(slice, offset))));
        }
        if (isInBurst(Scenario.BurstType.NEW_KEYS, slice, offset)
                || isInBurst(Scenario.BurstType.REFUSED_KEYS, slice, offset)) {
            keys.add("burst_" + offset);
        }
        if (isInBurst(Scenario.BurstType.INVALID_KEY, slice, offset)) {
            keys.add("event_time_hour");
        }
        return Maps.toMap(keys, key -> "v" + drawFraction(key, slice, offset));
    }

    boolean canMakeDeadLetters() {
        return hasReplayableEvents() || !bursts.isEmpty();
    }

    boolean isDeadLetter(int slice, long offset) {
        return isReplayable(slice, offset)
                || isInBurst(Scenario.BurstType.REFUSED_KEYS, slice, offset)
                || isInBurst(Scenario.BurstType.INVALID_KEY, slice, offset);
    }

    public boolean hasReplayableEvents() {
        return load.newKeyFraction() > 0 && isProduced && !addsColumns;
    }

    /** Returns whether the event is a dead letter only because its column is added after it is saved. */
    public boolean isReplayable(int slice, long offset) {
        return hasReplayableEvents() && hasNewKey(slice, offset) && !model.isBadRecord(slice, offset);
    }

    /** Returns the new keys that no event scheduled at or after {@code unixMicros} has. */
    public List<String> listNewKeysBefore(long unixMicros) {
        return LongStream.range(0, getKeyIndex(unixMicros))
                .mapToObj(this::getNewKey)
                .toList();
    }

    /** Returns the new keys of all events that are scheduled up to {@code unixMicros}. */
    public List<String> listNewKeysThrough(long unixMicros) {
        return listNewKeysBefore(unixMicros + WallClock.toMicros(NEW_KEY_INTERVAL));
    }

    private boolean hasNewKey(int slice, long offset) {
        return isDrawn("key", load.newKeyFraction(), slice, offset);
    }

    private long getKeyIndex(long unixMicros) {
        return Math.max(0, unixMicros - loadStartMicros) / WallClock.toMicros(NEW_KEY_INTERVAL);
    }

    /** Jobs that add columns share their keys, so that they request the same change concurrently. */
    private String getNewKey(long index) {
        return (addsColumns ? "added" : job) + "_" + index;
    }

    private boolean isInBurst(Scenario.BurstType type, int slice, long offset) {
        return slice == 0
                && bursts.stream().filter(burst -> burst.type() == type).anyMatch(burst -> {
                    long elapsedMicros =
                            model.getScheduledMicros(slice, offset) - loadStartMicros - WallClock.toMicros(burst.at());
                    return elapsedMicros >= 0 && elapsedMicros < WallClock.toMicros(Scenario.Burst.LENGTH);
                });
    }

    private boolean isDrawn(String purpose, double probability, int slice, long offset) {
        return probability > 0 && isProduced && drawFraction(purpose, slice, offset) < probability;
    }

    private double drawFraction(String purpose, int slice, long offset) {
        return new SplittableRandom(Hashing.murmur3_128()
                        .newHasher()
                        .putLong(model.getOptions().seed())
                        .putUnencodedChars(job)
                        .putUnencodedChars(purpose)
                        .putInt(slice)
                        .putLong(offset)
                        .hash()
                        .asLong())
                .nextDouble();
    }
}
