package io.epochsink.sources;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The CPU time of all Java threads. That of the process would count the JIT compiler's work after a start as load. */
final class ThreadCpuClock {
    private Map<Long, Long> nanosByThreadId = Map.of();
    private long totalNanos;

    Duration readCpuTime() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<Long, Long> current = new HashMap<>();
        for (long id : threads.getAllThreadIds()) {
            long nanos = threads.getThreadCpuTime(id);
            current.put(id, nanos);
            totalNanos += Math.max(0, nanos - nanosByThreadId.getOrDefault(id, 0L));
        }
        nanosByThreadId = current;
        return Duration.ofNanos(totalNanos);
    }
}
