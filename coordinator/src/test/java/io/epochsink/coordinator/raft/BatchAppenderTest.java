package io.epochsink.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.protocol.v1.cluster.LeaderReply;
import io.epochsink.protocol.v1.cluster.LeaderRequest;
import io.epochsink.testing.ManualEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class BatchAppenderTest {
    private record Attempt(String leaderId, List<LogRecord> records, CompletableFuture<LeaderReply> reply) {}

    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<Attempt> attempts = new ArrayList<>();
    private String leaderId = "a";
    private final LeaderClient.Transport transport = new LeaderClient.Transport() {
        @Override
        public String getLeaderId() {
            return leaderId;
        }

        @Override
        public CompletableFuture<LeaderReply> send(String target, LeaderRequest request, Duration timeout) {
            CompletableFuture<LeaderReply> reply = new CompletableFuture<>();
            attempts.add(new Attempt(target, request.getAppend().getRecordsList(), reply));
            return reply;
        }
    };
    private final BatchAppender appender =
            new BatchAppender(loop, new LeaderClient(loop, transport), Duration.ofSeconds(4));

    @Test
    void recordsThatArriveDuringACallShareTheNextEntryInOrder() {
        List<CompletableFuture<BatchAppender.Appended>> futures =
                List.of(submitJob("first"), submitJob("second"), submitJob("third"));
        assertThat(attempts).hasSize(1);

        answerAttempt(0, 10);
        answerAttempt(1, 11);

        assertThat(futures)
                .map(future -> future.join().result().getRejection())
                .containsExactly("first", "second", "third");
        assertThat(futures).map(future -> future.join().logIndex()).containsExactly(10L, 11L, 11L);
    }

    @Test
    void newLeaderGetsTheRequestThatAPausedLeaderHolds() {
        CompletableFuture<BatchAppender.Appended> future = submitJob("first");
        loop.advance(Duration.ofMillis(500));
        leaderId = "b";
        loop.advance(Duration.ofMillis(20));

        answerAttempt(1, 10);

        assertThat(attempts).map(Attempt::leaderId).containsExactly("a", "b");
        assertThat(future).isCompleted();
    }

    @Test
    void errorIsRetriedAndRefusalIsNot() {
        CompletableFuture<BatchAppender.Appended> future = submitJob("first");
        attempts.get(0).reply().completeExceptionally(new IOException("not ready"));
        loop.advance(Duration.ofMillis(20));
        attempts.get(1)
                .reply()
                .complete(LeaderReply.newBuilder().setRefusal("too new").build());
        loop.advance(Duration.ofSeconds(1));

        assertThat(attempts).hasSize(2);
        assertThatThrownBy(future::join).hasCauseInstanceOf(RequestRefusedException.class);
    }

    @Test
    void recordsTimeOutWithoutALeaderAndLaterOnesSucceed() {
        leaderId = "";
        List<CompletableFuture<BatchAppender.Appended>> futures = List.of(submitJob("first"), submitJob("second"));
        loop.advance(Duration.ofSeconds(4));
        assertThat(futures).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThatThrownBy(futures.get(0)::join).hasMessageContaining("no leader is known");

        leaderId = "a";
        CompletableFuture<BatchAppender.Appended> later = submitJob("third");
        answerAttempt(0, 10);

        assertThat(later).isCompleted();
    }

    @Test
    void recordSizeAndQueueLengthAreLimited() {
        assertThatThrownBy(submitJob("x".repeat(RatisSettings.MAX_BATCH_BYTES))::join)
                .hasMessageContaining("above the limit");

        for (int index = 0; index <= BatchAppender.MAX_QUEUED_RECORDS; index++) {
            assertThat(submitJob("job")).isNotDone();
        }
        assertThatThrownBy(submitJob("job")::join).hasCauseInstanceOf(RejectedExecutionException.class);
    }

    private CompletableFuture<BatchAppender.Appended> submitJob(String name) {
        CompletableFuture<BatchAppender.Appended> future = appender.append(TestCluster.createSubmission(name));
        loop.runDueTasks();
        return future;
    }

    /** Each result carries its record's job name, so that a test can tell the results apart. */
    private void answerAttempt(int attemptIndex, long logIndex) {
        Attempt attempt = attempts.get(attemptIndex);
        LeaderReply.Builder reply = LeaderReply.newBuilder().setLogIndex(logIndex);
        attempt.records()
                .forEach(record -> reply.addResultsBuilder()
                        .setRejection(record.getSubmitJob().getSpec().getName()));
        attempt.reply().complete(reply.build());
        loop.runDueTasks();
    }
}
