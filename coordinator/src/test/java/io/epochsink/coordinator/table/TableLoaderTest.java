package io.epochsink.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochsink.runtime.Alarm;
import io.epochsink.table.api.TableStore;
import io.epochsink.table.api.TableView;
import io.epochsink.table.commit.MissingTable;
import io.epochsink.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TableLoaderTest {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final ManualEventLoop loop = new ManualEventLoop();
    private final Deque<CompletableFuture<TableView>> loads = new ArrayDeque<>();
    private final TableStore store = Reflection.newProxy(TableStore.class, (proxy, method, arguments) -> {
        loads.addLast(new CompletableFuture<>());
        return loads.getLast();
    });
    private final TableLoader loader = new TableLoader("events", store, loop, new Alarm(loop, () -> {}));

    @Test
    void overlappingPollsAreADelayOnlyOnceTheyHang() {
        pollTable();
        for (int index = 0; index < 100; index++) {
            pollTable();
            loads.removeFirst().complete(new MissingTable("events"));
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
}
