package io.epochsink.sources.spi;

import io.epochsink.sources.spi.PollLoop.PollResult;
import io.epochsink.writer.SliceWriter;
import io.epochsink.writer.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one {@link SliceReader} for each slice of a job on a {@link PollLoop}, with backpressure and error handling. */
public final class PolledSlices implements AutoCloseable {
    public enum ReadResult {
        MORE_AVAILABLE,
        CAUGHT_UP,
        /** The slice writer refused a record. */
        REFUSED,
        /** The source is unavailable for now, so it is not known whether the slice has more records. */
        UNAVAILABLE
    }

    /** Reads one slice. It is never called concurrently. */
    public interface SliceReader {
        /** Appends a bounded batch of records. An exception stops the job. */
        ReadResult readBatch();

        /** Returns false to skip a periodic poll that would find nothing. It can run concurrently with the other methods. */
        default boolean isPollDue() {
            return true;
        }

        /** Makes the checks of {@link #readBatch}, but need not append. An exception stops the job. */
        default void checkSource() {}

        /** Marks the end offset of the slice while its log is full, so that its lag stays current. */
        default void sampleEndOffset() {}

        default void close() {}

        /** Returns why the latest batch was unavailable. Any thread may call it. */
        default Optional<String> findError() {
            return Optional.empty();
        }
    }

    private static final Duration POLL_NOW_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration END_SAMPLE_INTERVAL = Duration.ofSeconds(1);

    private final PollLoop loop;
    private final Map<Writer, List<SliceTask>> tasksByWriter = new ConcurrentHashMap<>();

    public PolledSlices(PollLoop loop) {
        this.loop = loop;
    }

    /** Creates a reader for each of {@code slices} that has no running one. */
    public void startReaders(Writer writer, List<SliceWriter> slices, Function<SliceWriter, SliceReader> factory) {
        Map<SliceWriter, SliceTask> previousTasks = new HashMap<>();
        tasksByWriter.getOrDefault(writer, List.of()).forEach(task -> previousTasks.put(task.slice, task));
        List<SliceTask> tasks = new ArrayList<>();
        for (SliceWriter slice : slices) {
            SliceTask task = previousTasks.get(slice);
            if (task == null || task.isStopped) {
                task = new SliceTask(writer, slice, factory.apply(slice));
                loop.addTask(task);
            }
            tasks.add(task);
        }
        // A pool replaces its writers.
        tasksByWriter.values().removeIf(otherTasks -> otherTasks.stream().allMatch(task -> task.isStopped));
        tasksByWriter.put(writer, tasks);
    }

    /**
     * Reads one batch of each slice of {@code writer} on the calling thread, also under backpressure. A slice that is
     * reading a backlog is left to the loop, because that work would only delay the caller. After a timeout, as
     * with a slow log disk, the remaining slices are only checked.
     */
    public void pollNow(Writer writer) {
        long startNanos = System.nanoTime();
        Consumer<SliceTask> pollTask = task -> {
            if (System.nanoTime() - startNanos < POLL_NOW_TIMEOUT.toNanos()) {
                task.readBatch(true);
            } else {
                task.checkSource();
            }
        };
        // The loop visits the tasks in the same order, so waiting for each in turn could mean waiting for all their
        // batches.
        List<SliceTask> busyTasks = new ArrayList<>();
        for (SliceTask task : tasksByWriter.getOrDefault(writer, List.of())) {
            if (task.hasBacklog) {
                continue;
            }
            if (task.lock.tryLock()) {
                try {
                    pollTask.accept(task);
                } finally {
                    task.lock.unlock();
                }
            } else {
                busyTasks.add(task);
            }
        }
        busyTasks.forEach(pollTask);
    }

    public Optional<String> findError(Writer writer) {
        return tasksByWriter.getOrDefault(writer, List.of()).stream()
                .flatMap(task -> task.reader.findError().stream())
                .findFirst();
    }

    /** No reader appends after this returns. */
    @Override
    public void close() {
        tasksByWriter.values().forEach(tasks -> tasks.forEach(SliceTask::stop));
    }

    private static final class SliceTask implements PollLoop.Task {
        final Writer writer;
        final SliceWriter slice;
        volatile SliceReader reader;
        final Lock lock = new ReentrantLock();
        volatile boolean isStopped;
        volatile boolean hasBacklog;
        long lastSampleNanos = System.nanoTime();

        @Nullable
        CompletableFuture<Void> writable;

        SliceTask(Writer writer, SliceWriter slice, SliceReader reader) {
            this.writer = writer;
            this.slice = slice;
            this.reader = reader;
        }

        void stop() {
            lock.lock();
            try {
                isStopped = true;
                reader.close();
                // A paused or failed job keeps its tasks.
                reader = () -> ReadResult.UNAVAILABLE;
            } finally {
                lock.unlock();
            }
        }

        @Override
        public PollResult poll() {
            return reader.isPollDue() ? readBatch(false) : PollResult.IDLE;
        }

        void checkSource() {
            lock.lock();
            try {
                if (!isStopped && !slice.isRevoked()) {
                    reader.checkSource();
                }
            } catch (RuntimeException e) {
                stop();
                JobFailures.failJob(writer, e);
            } finally {
                lock.unlock();
            }
        }

        PollResult readBatch(boolean isForced) {
            lock.lock();
            try {
                return readLockedBatch(isForced);
            } finally {
                lock.unlock();
            }
        }

        private PollResult readLockedBatch(boolean isForced) {
            if (isStopped || slice.isRevoked()) {
                stop();
                return PollResult.FINISHED;
            }
            if (!isForced && writable != null && !writable.isDone()) {
                if (System.nanoTime() - lastSampleNanos >= END_SAMPLE_INTERVAL.toNanos()) {
                    lastSampleNanos = System.nanoTime();
                    reader.sampleEndOffset();
                }
                return PollResult.IDLE;
            }
            try {
                ReadResult result = reader.readBatch();
                writable = result == ReadResult.REFUSED ? slice.whenWritable() : null;
                if (result == ReadResult.CAUGHT_UP) {
                    slice.markCaughtUp();
                }
                hasBacklog = result == ReadResult.MORE_AVAILABLE;
                return hasBacklog ? PollResult.BUSY : PollResult.IDLE;
            } catch (RuntimeException e) {
                stop();
                JobFailures.failJob(writer, e);
                return PollResult.FINISHED;
            }
        }
    }
}
