package io.epochsink.compaction.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.v1.RewriteTask;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    @Test
    void eachHungTableTakesHalfOfTheFreeCallsAndAllCallsEndAfterwards() throws InterruptedException {
        StallDetector detector = new StallDetector();
        Semaphore startedCalls = new Semaphore(0);
        CountDownLatch release = new CountDownLatch(1);
        ObjectStorage hungStorage = Reflection.newProxy(ObjectStorage.class, (proxy, method, arguments) -> {
            startedCalls.release();
            release.await();
            return new byte[0];
        });
        ExecutorService threads = Executors.newCachedThreadPool();
        int waitingCount = 20;
        try {
            for (int expectedCount : new int[] {240, 120, 60}) {
                RewriteTask task = RewriteTask.newBuilder()
                        .setTable("table-" + expectedCount)
                        .build();
                for (int index = 0; index < expectedCount + waitingCount; index++) {
                    threads.execute(() -> detector.trackTask(task, hungStorage, storage -> storage.getObject("key")));
                }
                assertThat(startedCalls.tryAcquire(expectedCount, 2, TimeUnit.MINUTES))
                        .isTrue();
                assertThat(startedCalls.tryAcquire(100, TimeUnit.MILLISECONDS)).isFalse();
            }
            release.countDown();

            assertThat(startedCalls.tryAcquire(3 * waitingCount, 2, TimeUnit.MINUTES))
                    .isTrue();
        } finally {
            threads.shutdownNow();
        }
    }
}
