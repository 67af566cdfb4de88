package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BlockingCallsTest {
    private final BlockingCalls calls = new BlockingCalls();

    @AfterEach
    void closeCalls() {
        calls.close();
    }

    @Test
    void timeoutInterruptsTheCall() throws InterruptedException {
        CountDownLatch start = new CountDownLatch(1);
        CompletableFuture<InterruptedException> interruption = new CompletableFuture<>();
        CompletableFuture<Void> result = calls.submitAction(() -> {
            start.countDown();
            try {
                new CountDownLatch(1).await();
            } catch (InterruptedException e) {
                interruption.complete(e);
            }
        });
        start.await();

        result.completeExceptionally(new TimeoutException());

        assertThat(interruption).succeedsWithin(TableFixture.TIMEOUT);
    }

    @Test
    void errorFailsACallWithoutTimeout() {
        CompletableFuture<Object> result = calls.submitCallWithoutTimeout(() -> {
            throw new StackOverflowError();
        });

        assertThat(result)
                .failsWithin(TableFixture.TIMEOUT)
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(StackOverflowError.class);
    }
}
