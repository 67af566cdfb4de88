package io.epochsink.storage;

import io.epochsink.runtime.Futures;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads objects asynchronously, retries until cancelled, and races a duplicate against a slow PUT. Every request for
 * a location carries the same content, so the order in which they are applied does not matter.
 */
public final class HedgedUploader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HedgedUploader.class);
    static final int MAX_CONCURRENT_REQUESTS = 128;
    private static final int MAX_HEDGES_PER_UPLOAD = 2;
    /** The latency of a larger object depends on its size, so it is neither sampled nor hedged. */
    private static final int MAX_HEDGED_BYTES = 1 << 20;

    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(5);

    private final HedgePolicy policy;
    private final ExecutorService blockingThreads = ThreadPools.createElasticPool("upload", MAX_CONCURRENT_REQUESTS);
    private final ScheduledThreadPoolExecutor timer = ThreadPools.createTimer("upload-timer");
    private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());
    private final Queue<Runnable> waitingRequests = new ArrayDeque<>();
    private int requestCount;

    public HedgedUploader() {
        this(HedgePolicy.createDefault());
    }

    HedgedUploader(HedgePolicy policy) {
        this.policy = policy;
    }

    /** Prepares in the background for uploads to locations like this one. */
    public void warmUp(ObjectStorage storage, String location) {
        blockingThreads.execute(() -> {
            try {
                storage.warmUp(location);
            } catch (RuntimeException e) {
                LOG.debug("Cannot prepare uploads to {}; the first upload will report the cause", location, e);
            }
        });
    }

    /**
     * Completes when the object is stored. It fails only on an error that is not I/O, such as an invalid location.
     * Dependent actions may run on an I/O thread, and must not block.
     */
    public CompletableFuture<Void> uploadObject(ObjectStorage storage, String location, byte[] content) {
        return uploadObject(storage, location, content, failureCount -> true);
    }

    /**
     * Like {@link #uploadObject(ObjectStorage, String, byte[])}, but tests the number of failed attempts before each
     * attempt. If the test fails, the future is cancelled, at a time when only a hedge can still use {@code content}.
     */
    public CompletableFuture<Void> uploadObject(
            ObjectStorage storage, String location, byte[] content, IntPredicate attemptFilter) {
        Upload upload = new Upload(storage, location, content, attemptFilter);
        upload.submitRequest(false);
        return upload.result;
    }

    @Override
    public void close() {
        timer.shutdownNow();
        blockingThreads.shutdownNow();
    }

    /** Runs {@code request}, which calls {@link #finishRequest} when it ends, as soon as the limit allows. */
    private void startRequest(Runnable request) {
        synchronized (waitingRequests) {
            if (requestCount == MAX_CONCURRENT_REQUESTS) {
                waitingRequests.add(request);
                return;
            }
            requestCount++;
        }
        request.run();
    }

    private void finishRequest() {
        Runnable next;
        synchronized (waitingRequests) {
            next = waitingRequests.poll();
            if (next == null) {
                requestCount--;
                return;
            }
        }
        // Requests that end at once would otherwise recurse through the whole queue.
        timer.execute(next);
    }

    private final class Upload {
        private final ObjectStorage storage;
        private final String location;
        private final byte[] content;
        private final IntPredicate attemptFilter;
        private final CompletableFuture<Void> result = new CompletableFuture<>();
        private final AtomicInteger failureCount = new AtomicInteger();

        Upload(ObjectStorage storage, String location, byte[] content, IntPredicate attemptFilter) {
            this.attemptFilter = attemptFilter;
            this.storage = storage;
            this.location = location;
            this.content = content;
        }

        void submitRequest(boolean isHedge) {
            startRequest(() -> sendRequest(isHedge));
        }

        private void sendRequest(boolean isHedge) {
            if (!isHedge && !attemptFilter.test(failureCount.get())) {
                result.cancel(false);
            }
            if (result.isDone()) {
                finishRequest();
                return;
            }
            boolean isSmall = content.length <= MAX_HEDGED_BYTES;
            if (isSmall && !isHedge && failureCount.get() == 0) {
                policy.registerUpload().ifPresent(delayNanos -> scheduleHedge(delayNanos, MAX_HEDGES_PER_UPLOAD));
            }
            long startNanos = System.nanoTime();
            var unused = putObject().whenComplete((ignored, failure) -> {
                finishRequest();
                if (failure == null) {
                    if (isSmall) {
                        policy.recordLatency(System.nanoTime() - startNanos);
                    }
                    result.complete(null);
                } else {
                    handleFailure(Futures.unwrapError(failure), isHedge);
                }
            });
        }

        private CompletableFuture<Void> putObject() {
            try {
                return CompletableFuture.runAsync(() -> storage.putObject(location, content), blockingThreads);
            } catch (RuntimeException | Error e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        private void handleFailure(Throwable failure, boolean isHedge) {
            if (failure instanceof UncheckedIOException ioFailure) {
                policy.recordFailure();
                // Only the original request is retried, so an upload has one chain of retries.
                if (!isHedge) {
                    scheduleRetry(ioFailure);
                }
            } else {
                result.completeExceptionally(failure);
            }
        }

        private void scheduleHedge(long delayNanos, int remainingHedgeCount) {
            scheduleTask(delayNanos, () -> {
                if (failureCount.get() == 0 && policy.tryAcquireHedge()) {
                    submitRequest(true);
                }
                if (remainingHedgeCount > 1) {
                    scheduleHedge(delayNanos, remainingHedgeCount - 1);
                }
            });
        }

        private void scheduleRetry(UncheckedIOException failure) {
            scheduleTask(S3Timeouts.drawBackoffNanos(failureCount.getAndIncrement()), () -> submitRequest(false));
            long now = System.nanoTime();
            long due = nextWarningNanos.get();
            if (now - due >= 0 && nextWarningNanos.compareAndSet(due, now + WARNING_INTERVAL.toNanos())) {
                LOG.warn("Retrying an upload: {}", failure.getMessage());
            }
        }

        private void scheduleTask(long delayNanos, Runnable task) {
            Future<?> scheduled = timer.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
            var unused = result.whenComplete((value, failure) -> scheduled.cancel(false));
        }
    }
}
