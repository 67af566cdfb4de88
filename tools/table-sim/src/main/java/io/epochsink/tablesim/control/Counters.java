package io.epochsink.tablesim.control;

import static java.util.Objects.requireNonNull;

import io.epochsink.tablesim.api.Target;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Named counters since the start of the process. */
public final class Counters {
    private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
    private final Map<Target, LongAdder> requestCounters = new EnumMap<>(Target.class);

    public Counters() {
        for (Target target : EnumSet.complementOf(EnumSet.of(Target.ALL, Target.CATALOG, Target.STORAGE))) {
            requestCounters.put(target, getCounter(target.name().toLowerCase(Locale.ROOT) + "_requests"));
        }
    }

    public void countRequest(Target operation) {
        requireNonNull(requestCounters.get(operation)).increment();
    }

    public LongAdder getCounter(String name) {
        return counters.computeIfAbsent(name, ignored -> new LongAdder());
    }

    Map<String, Long> getValues() {
        Map<String, Long> values = new TreeMap<>();
        counters.forEach((name, counter) -> values.put(name, counter.sum()));
        return values;
    }
}
