package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ElasticThreadPoolTest {
    @Test
    void runsBlockingTasksUpToTheLimitAndQueuesTheRest() throws InterruptedException {
        ExecutorService pool = ThreadPools.createElasticPool("test", 20);
        Semaphore started = new Semaphore(0);
        Semaphore released = new Semaphore(0);
        for (int index = 0; index < 30; index++) {
            pool.execute(() -> {
                started.release();
                released.acquireUninterruptibly();
            });
        }
        started.acquire(20);
        released.release(4);
        started.acquire(4);
        assertThat(pool.shutdownNow()).hasSize(6);
        released.release(20);
    }

    @Test
    void interruptOfATaskDoesNotReachTheNext() throws Exception {
        ExecutorService pool = ThreadPools.createElasticPool("test", 1);
        Semaphore queued = new Semaphore(0);
        pool.execute(() -> {
            queued.acquireUninterruptibly();
            Thread.currentThread().interrupt();
        });

        var isInterrupted = pool.submit(Thread::interrupted);
        queued.release();

        assertThat(isInterrupted.get()).isFalse();
        pool.shutdown();
    }
}
