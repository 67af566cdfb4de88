package io.epochsink.table.audit;

import java.time.Duration;
import java.util.function.Consumer;

/** Reports how many ledger entries an audit has checked, at most once per interval. Thread-safe. */
final class AuditProgress {
    private final Consumer<String> output;
    private final Duration interval;
    private long totalCount;
    private long checkedCount;
    private long reportNanos = System.nanoTime();

    AuditProgress(Consumer<String> output, Duration interval) {
        this.output = output;
        this.interval = interval;
    }

    synchronized void addExpectedEntries(long count) {
        totalCount += count;
    }

    synchronized void addCheckedEntries(long count) {
        checkedCount += count;
        if (System.nanoTime() - reportNanos >= interval.toNanos()) {
            reportNanos = System.nanoTime();
            output.accept("Checked %d of %d ledger entries".formatted(checkedCount, totalCount));
        }
    }
}
