package io.epochsink.coordinator.table.plan;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.StorageOutageException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one asynchronous call at a time, and delays the next after a failure. */
public final class CallSlot {
    private static final Logger LOG = LoggerFactory.getLogger(CallSlot.class);
    private static final ExponentialBackoff DEFAULT_BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(200), Duration.ofMillis(25_600));

    private final PlannerContext context;
    private final String action;
    private final ExponentialBackoff backoff;
    private boolean inFlight;
    private long startNanos;
    private long retryNanos;
    private int failureCount;
    private String error = "";
    private boolean hasPermanentError;

    /** {@code action} completes the sentence "Cannot ..." in an error. */
    public CallSlot(PlannerContext context, String action) {
        this(context, action, DEFAULT_BACKOFF);
    }

    public CallSlot(PlannerContext context, String action, ExponentialBackoff backoff) {
        this.backoff = backoff;
        this.context = context;
        this.action = action;
        startNanos = context.loop().getNanoTime();
        retryNanos = startNanos;
    }

    /** Returns whether a call may start. If not, the alarm is armed for the earliest start. */
    public boolean isFree() {
        return !inFlight && context.alarm().checkOrArmDeadline(retryNanos);
    }

    /** Returns whether a call may start, and the last one failed or started at least {@code interval} ago. */
    public boolean isDue(Duration interval) {
        return isFree()
                && (failureCount > 0 || context.loop().getElapsed(startNanos).compareTo(interval) >= 0);
    }

    public boolean isInFlight() {
        return inFlight;
    }

    /** Returns whether the last call has failed, or has been in flight for {@code timeout}. The alarm is armed for that. */
    public boolean hasFailedOrExceeded(Duration timeout) {
        return failureCount > 0 || (inFlight && context.alarm().checkOrArmTimeout(startNanos, timeout));
    }

    /** Returns how many calls in a row have failed. */
    int getFailureCount() {
        return failureCount;
    }

    /** Returns why the last call failed; empty if it succeeded. */
    public String getError() {
        return error;
    }

    /** Returns whether the last call failed with another error than a {@link StorageOutageException}. */
    public boolean hasPermanentError() {
        return hasPermanentError;
    }

    /** Only a failure of {@code call} is retried. An exception from {@code onSuccess} goes to the supervisor of the context's loop. */
    public <T> void startCall(CompletableFuture<T> call, Consumer<T> onSuccess) {
        checkState(!inFlight, "A call to %s is already in flight", action);
        inFlight = true;
        startNanos = context.loop().getNanoTime();
        context.loop().whenComplete(call, value -> acceptResult(value, onSuccess), this::recordFailure);
    }

    private <T> void acceptResult(T value, Consumer<T> onSuccess) {
        onSuccess.accept(value);
        inFlight = false;
        failureCount = 0;
        error = "";
        hasPermanentError = false;
        context.alarm().wakeNow();
    }

    private void recordFailure(Throwable failure) {
        inFlight = false;
        error = "Cannot %s: %s".formatted(action, Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
        hasPermanentError = !(failure instanceof StorageOutageException);
        LOG.warn("Table {}: {}", context.table(), error);
        retryNanos =
                context.loop().getNanoTime() + backoff.getDelay(failureCount++).toNanos();
        context.alarm().wakeNow();
    }
}
