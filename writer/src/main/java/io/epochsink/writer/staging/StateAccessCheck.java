package io.epochsink.writer.staging;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.storage.StorageErrors;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks, once per process and location, that a writer may store dead letters in a table's state location.
 *
 * <p>While the store denies that, the job's epochs wait as for a failing upload, so that the coordinator moves the slices
 * to other processes before any has a bad record. Epochs also wait briefly for the first probe, because one without an upload
 * would overtake it. Nothing waits for a probe that has failed otherwise.
 */
final class StateAccessCheck {
    private static final Logger LOG = LoggerFactory.getLogger(StateAccessCheck.class);
    /** Until the cluster state has version 5, a layout names a directory of the dead-letter table instead. */
    private static final String DIRECTORY_SUFFIX = "/dead-letters";

    private static final String PROBE_NAME = "/access-probe";
    /** Counts from the start of the first probe, and is below the coordinator's default report timeout. */
    private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofSeconds(3);

    private static final Executor RETRY_EXECUTOR =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

    private final ObjectStorage storage;
    private final Executor executor;
    private final Map<String, Probe> probesByLocation = new ConcurrentHashMap<>();

    /** {@code executor} runs the probes, which block. */
    StateAccessCheck(ObjectStorage storage, Executor executor) {
        this.storage = storage;
        this.executor = executor;
    }

    /** Starts a probe unless one is in flight or has succeeded. Returns false if the store's last verdict was a denial. */
    @CanIgnoreReturnValue
    boolean checkAccess(TableLayout layout) {
        String location = layout.getDeadLetterDataLocation();
        if (!location.endsWith(DIRECTORY_SUFFIX)) {
            return true;
        }
        Probe probe = probesByLocation.computeIfAbsent(location, key -> new Probe());
        if (probe.isDue.compareAndSet(true, false)) {
            executor.execute(() -> runProbe(layout, probe));
        }
        return !probe.isDenied;
    }

    /** Completes {@code result} with {@code staged} once access is not denied, unless it is cancelled first. */
    void completeUnlessDenied(TableLayout layout, CompletableFuture<StagedEpoch> result, StagedEpoch staged) {
        if (!result.isDone() && !checkAccess(layout)) {
            RETRY_EXECUTOR.execute(() -> completeUnlessDenied(layout, result, staged));
            return;
        }
        Probe probe = probesByLocation.get(layout.getDeadLetterDataLocation());
        if (result.isDone() || probe == null || (probe.firstAttempt.isDone() && !probe.isDenied)) {
            result.complete(staged);
        } else {
            var unused = probe.firstAttempt.thenRun(() -> completeUnlessDenied(layout, result, staged));
        }
    }

    private void runProbe(TableLayout layout, Probe probe) {
        String location = layout.getDeadLetterDataLocation();
        try {
            storage.withProperties(layout.getStoragePropertiesList()).putObject(location + PROBE_NAME, new byte[0]);
            probe.isDenied = false;
        } catch (RuntimeException error) {
            if ((StorageErrors.isAccessDenied(error) || StorageErrors.isRoleDenied(error)) && !probe.isDenied) {
                probe.isDenied = true;
                LOG.warn(
                        "This process reports no epoch of the job until it may store dead letters in {}; check its permissions and its epochsink.state.* properties: {}",
                        location,
                        error.getMessage());
            }
            RETRY_EXECUTOR.execute(() -> probe.isDue.set(true));
        }
        probe.firstAttempt.complete(null);
    }

    private static final class Probe {
        final AtomicBoolean isDue = new AtomicBoolean(true);
        final CompletableFuture<Void> firstAttempt = new CompletableFuture<Void>()
                .completeOnTimeout(null, FIRST_PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        volatile boolean isDenied;
    }
}
