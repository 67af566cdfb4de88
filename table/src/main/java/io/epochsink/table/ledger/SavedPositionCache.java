package io.epochsink.table.ledger;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.protobuf.ByteString;
import io.epochsink.table.api.JobPosition;
import io.epochsink.table.api.Watermark;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/**
 * The positions of deleted jobs that a running job of the process still references. Each job of a table compares its new slices
 * with them, so they are read and held once. A key determines its position, so an entry is never outdated. Thread-safe.
 */
public final class SavedPositionCache {
    private record Key(ByteString digest, long lastEpochBeforeLoss) {}

    private final Cache<Key, JobPosition> positions =
            CacheBuilder.newBuilder().weakValues().build();

    /** Concurrent calls for one watermark share a call of {@code reader}, and its exception. */
    public JobPosition getOrRead(Watermark watermark, Supplier<JobPosition> reader) {
        try {
            return positions.get(new Key(watermark.digest(), watermark.lastEpochBeforeLoss()), reader::get);
        } catch (ExecutionException | UncheckedExecutionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }
}
