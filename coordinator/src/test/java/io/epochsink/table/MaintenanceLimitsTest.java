package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochsink.compaction.rewrite.LocalRewriteExecutor;
import io.epochsink.compaction.rewrite.ManifestRewriter;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables of a process share the threads and the memory of compaction. */
@Tag("time-limit")
class MaintenanceLimitsTest extends CompactedTableTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void hungReadsThatHoldAllMemoryDelayNoOtherTable(int hungTableCount) {
        RewriteTask task = planTask();
        AtomicBoolean isHung = new AtomicBoolean(true);
        CountDownLatch release = new CountDownLatch(1);
        AtomicInteger startedCount = new AtomicInteger();
        AtomicInteger hungReadCount = new AtomicInteger();
        ObjectStorage hungStorage = Reflection.newProxy(ObjectStorage.class, (proxy, method, arguments) -> {
            if (arguments[0].toString().endsWith(".parquet")) {
                hungReadCount.incrementAndGet();
                release.await();
            }
            return method.invoke(fixture.storage, arguments);
        });
        // A task calls only withProperties on it.
        ObjectStorage storage = Reflection.newProxy(ObjectStorage.class, (proxy, method, arguments) -> {
            ObjectStorage selected = isHung.get() ? hungStorage : fixture.storage;
            startedCount.incrementAndGet();
            return selected;
        });
        ExecutorService threads = Executors.newCachedThreadPool();
        try (ManifestRewriter rewriter = new ManifestRewriter(storage, 96 << 20)) {
            for (int tableNumber = 1; tableNumber <= hungTableCount; tableNumber++) {
                RewriteTask hung = task.toBuilder()
                        .setTable("analytics.hung" + tableNumber)
                        .build();
                int taskCount = 40 * tableNumber;
                int earlierReadCount = hungReadCount.get();
                for (int index = 0; index < 40; index++) {
                    var unused = threads.submit(() -> rewriter.rewrite(hung));
                }
                TableFixture.waitUntil(
                        "a task waits for memory",
                        () -> startedCount.get() == taskCount
                                && hungReadCount.get() > earlierReadCount
                                && isWaitingForMemory());
            }
            isHung.set(false);

            assertThat(threads.submit(() -> rewriter.rewrite(task))).succeedsWithin(TableFixture.TIMEOUT);
        } finally {
            threads.shutdownNow();
            release.countDown();
        }
    }

    private static boolean isWaitingForMemory() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(frames -> Stream.of(frames)
                        .map(StackTraceElement::getClassName)
                        .filter(name -> name.startsWith("io.epochsink."))
                        .limit(1))
                .anyMatch(name -> name.contains("rewrite.MemoryBudget"));
    }

    private RewriteTask planTask() {
        committer.commitEpochs(startJob(), 20);
        CompletableFuture<RewriteTask> planned = new CompletableFuture<>();
        taskFilter = task -> {
            planned.complete(task);
            return task;
        };
        enableMaintenance();
        TableFixture.repeatUntil("a task is planned", this::buildMaintenanceRequest, planned::isDone);
        return planned.join();
    }

    @Test
    void hungReadsOfTwoTablesDelayNoThirdTable() throws Exception {
        RewriteTask task = planTask();
        RewriteTask.Builder hung = task.toBuilder();
        hung.getInputsBuilderList().forEach(input -> input.setLocation(input.getLocation() + ".hung"));
        try (LocalRewriteExecutor executor = new LocalRewriteExecutor(fixture.storage, 1);
                var hold = fixture.simulator.addFault(Fault.hold(Target.GET).forSubstring(".hung"))) {
            var firstResult = executor.execute(hung.setTable("analytics.first").build());
            var secondResult =
                    executor.execute(hung.setTable("analytics.second").build());
            hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
            CompletableFuture<RewriteResult> result = executor.execute(task);

            assertThat(result).succeedsWithin(Duration.ofSeconds(5));
            assertThat(firstResult).isNotDone();
            assertThat(secondResult).isNotDone();
        }
    }

    @Test
    void hungReadOfOneTaskDelaysNoOtherTable() throws Exception {
        RewriteTask task = planTask();
        RewriteTask.Builder hung = task.toBuilder().setTable("analytics.hung");
        hung.getInputsBuilderList().forEach(input -> input.setLocation(input.getLocation() + ".hung"));
        try (LocalRewriteExecutor executor = new LocalRewriteExecutor(fixture.storage, 1)) {
            // The first task of a JVM also loads classes, which the limit must not include.
            assertThat(executor.execute(task)).succeedsWithin(TableFixture.TIMEOUT);
            try (var hold = fixture.simulator.addFault(Fault.hold(Target.GET).forSubstring(".hung"))) {
                CompletableFuture<RewriteResult> hungResult = executor.execute(hung.build());
                hold.waitUntilTriggered(1, TableFixture.TIMEOUT);
                CompletableFuture<RewriteResult> result = executor.execute(task);

                assertThat(result).succeedsWithin(Duration.ofSeconds(2));
                assertThat(hungResult).isNotDone();
            }
        }
    }
}
