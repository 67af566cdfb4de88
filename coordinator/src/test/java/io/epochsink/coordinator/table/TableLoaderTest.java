package io.epochsink.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.TableLayout;
import io.epochsink.runtime.Alarm;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableVersion;
import io.epochsink.table.api.TableView;
import io.epochsink.table.api.Watermark;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TableLoaderTest {
    private static final View OLD = new View(1);
    private static final View NEW = new View(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final ManualEventLoop loop = new ManualEventLoop();
    private final Deque<CompletableFuture<TableView>> loads = new ArrayDeque<>();
    private final TableStore store = Reflection.newProxy(TableStore.class, (proxy, method, arguments) -> {
        loads.add(new CompletableFuture<>());
        return loads.getLast();
    });
    private final TableLoader loader = new TableLoader("events", store, loop, new Alarm(loop, () -> {}));

    private record View(long number) implements TableView {
        @Override
        public long getHeadSnapshotId() {
            return number;
        }

        @Override
        public boolean isOlderThan(TableView other) {
            return number < other.getHeadSnapshotId();
        }

        @Override
        public Optional<Watermark> findWatermark(String job) {
            return Optional.empty();
        }

        @Override
        public Optional<TableVersion> findVersion() {
            return Optional.empty();
        }

        @Override
        public TableLayout getLayout(JobSpec spec) {
            return TableLayout.getDefaultInstance();
        }
    }

    @Test
    void olderVersionNeedsMoreThanFortyLoads() {
        serveLoads(NEW, 1, 1_000);

        serveLoads(OLD, 40, 1_000);
        assertThat(loader.getView()).isEqualTo(NEW);

        serveLoads(OLD, 1, 1_000);
        assertThat(loader.getView()).isEqualTo(OLD);
    }

    @Test
    void olderVersionNeedsFiveSeconds() {
        serveLoads(NEW, 1, 50);

        serveLoads(OLD, 100, 50);
        assertThat(loader.getView()).isEqualTo(NEW);

        serveLoads(OLD, 1, 50);
        assertThat(loader.getView()).isEqualTo(OLD);
    }

    @Test
    void currentVersionRestartsTheCountOfOlderOnes() {
        for (int index = 0; index < 2; index++) {
            serveLoads(NEW, 1, 1_000);
            serveLoads(OLD, 40, 1_000);
        }

        assertThat(loader.getView()).isEqualTo(NEW);
    }

    @Test
    void overtakenLoadChangesNothing() {
        startLoad(1_000);
        startLoad(1_000);

        completeLastLoad(NEW);
        completeLastLoad(NEW);

        assertThat(loader.getViewNumber()).isEqualTo(2);
    }

    @Test
    void overlappingPollsAreADelayOnlyOnceTheyHang() {
        pollTable();
        for (int index = 0; index < 100; index++) {
            pollTable();
            loads.removeFirst().complete(NEW);
        }
        assertThat(loader.describeDelay()).isEmpty();

        for (int index = 0; index < 100; index++) {
            pollTable();
        }
        assertThat(loads).hasSize(2);
        assertThat(loader.describeDelay()).contains("has not returned table events");
    }

    private void pollTable() {
        loop.advance(POLL_INTERVAL);
        if (loader.requestOverlappingLoad(POLL_INTERVAL) || loads.isEmpty()) {
            loader.startRequestedLoad();
        }
    }

    private void serveLoads(View view, int loadCount, long intervalMillis) {
        for (int index = 0; index < loadCount; index++) {
            startLoad(intervalMillis);
            completeLastLoad(view);
        }
    }

    private void startLoad(long delayMillis) {
        loop.advance(Duration.ofMillis(delayMillis));
        loader.requestLoad();
        loader.startRequestedLoad();
    }

    private void completeLastLoad(View view) {
        loads.removeLast().complete(view);
        loop.advance(Duration.ZERO);
    }
}
