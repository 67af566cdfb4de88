package io.epochsink.coordinator.table;

import com.google.common.collect.EvictingQueue;
import io.epochsink.table.api.BuildResult;
import io.epochsink.table.api.TableView;
import java.util.Queue;

/** The latest requests that a sequencer has built, numbered from 1 in that order. */
final class BuiltRequests {
    private static final int CAPACITY = 64;

    private record Entry(long number, long snapshotId) {}

    private final Queue<Entry> entries = EvictingQueue.create(CAPACITY);
    private long lastNumber;

    void recordRequest(BuildResult.Built request) {
        entries.add(new Entry(++lastNumber, request.snapshotId()));
    }

    long getLastNumber() {
        return lastNumber;
    }

    /** Returns whether a request after {@code number} made the head of {@code view}, which no older load can show. */
    boolean hasHeadAfter(long number, TableView view) {
        return entries.stream()
                .anyMatch(entry -> entry.number() > number && entry.snapshotId() == view.getHeadSnapshotId());
    }
}
