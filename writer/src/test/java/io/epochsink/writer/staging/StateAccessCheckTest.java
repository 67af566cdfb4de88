package io.epochsink.writer.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.TableLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.sts.model.StsException;

class StateAccessCheckTest {
    private static final TableLayout LAYOUT = TableLayout.newBuilder()
            .setDeadLetterDataLocation("s3://state/table/dead-letters")
            .build();
    private final MemoryStorage storage = new MemoryStorage();
    private final StateAccessCheck check = new StateAccessCheck(storage, Runnable::run);
    private final CompletableFuture<StagedEpoch> result = new CompletableFuture<>();

    @Test
    void probesEachLocationOnce() {
        AtomicInteger putCount = new AtomicInteger();
        storage.beforePut = location -> putCount.incrementAndGet();

        check.checkAccess(LAYOUT);
        check.completeUnlessDenied(LAYOUT, result, StagedEpoch.EMPTY);

        assertThat(result).isCompleted();
        assertThat(putCount).hasValue(1);
    }

    /** Epochs without records are not checked, so an idle job notices no later denial. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstEpochDoesNotOvertakeItsProbe(boolean isDenied) {
        List<Runnable> probes = new ArrayList<>();
        storage.beforePut = location -> {
            if (isDenied) {
                throw new UncheckedIOException(new AccessDeniedException(location));
            }
        };

        new StateAccessCheck(storage, probes::add).completeUnlessDenied(LAYOUT, result, StagedEpoch.EMPTY);
        assertThat(result).isNotDone();
        probes.get(0).run();

        assertThat(result.isDone()).isEqualTo(!isDenied);
        result.cancel(false);
    }

    @Test
    void hungProbeHoldsNoEpochAfterItsTimeout() {
        new StateAccessCheck(storage, probe -> {}).completeUnlessDenied(LAYOUT, result, StagedEpoch.EMPTY);

        assertThat(result).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void outageDelaysNoEpoch() {
        storage.isUnavailable = true;

        check.completeUnlessDenied(LAYOUT, result, StagedEpoch.EMPTY);

        assertThat(storage.failedPuts.availablePermits()).isOne();
        assertThat(result).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void epochWaitsUntilAccessIsGranted(boolean isRoleDenied) {
        storage.beforePut = location -> {
            throw new UncheckedIOException(
                    isRoleDenied
                            ? new IOException(
                                    StsException.builder().statusCode(403).build())
                            : new AccessDeniedException(location));
        };
        check.completeUnlessDenied(LAYOUT, result, StagedEpoch.EMPTY);
        assertThat(result).isNotDone();

        storage.beforePut = location -> {};

        assertThat(result).succeedsWithin(Duration.ofMinutes(1));
    }
}
