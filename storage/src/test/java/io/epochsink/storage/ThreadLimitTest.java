package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An {@link ElasticThreadPool} in a process that the operating system allows no further thread. */
@Timeout(120)
class ThreadLimitTest {
    private volatile boolean isAtThreadLimit;
    private final ElasticThreadPool pool = new ElasticThreadPool(2, 2, action -> {
        if (isAtThreadLimit) {
            throw new OutOfMemoryError("unable to create native thread");
        }
        return new Thread(action);
    });

    @AfterEach
    void stopPool() {
        pool.shutdownNow();
    }

    @Test
    void runningThreadTakesTheTasksThatGetNoThread() throws Exception {
        CompletableFuture<String> gate = new CompletableFuture<>();
        List<Future<String>> results = new ArrayList<>(List.of(pool.submit(() -> gate.get())));
        isAtThreadLimit = true;

        for (int count = 0; count < 3; count++) {
            assertThat(catchThrowable(() -> results.add(pool.submit(() -> "done"))))
                    .isNull();
        }
        gate.complete("done");

        for (Future<String> result : results) {
            assertThat(result.get()).isEqualTo("done");
        }
    }

    @Test
    void poolWithoutAThreadFailsAndRecovers() throws Exception {
        isAtThreadLimit = true;
        for (int count = 0; count < 3; count++) {
            assertThatThrownBy(() -> pool.execute(() -> {})).isInstanceOf(OutOfMemoryError.class);
        }

        isAtThreadLimit = false;

        assertThat(pool.submit(() -> "done").get()).isEqualTo("done");
    }
}
