package io.epochsink.coordinator.raft;

import io.epochsink.protocol.v1.cluster.LeaderReply;
import io.epochsink.protocol.v1.cluster.LeaderRequest;
import io.epochsink.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** Delivers requests to the current leader, and repeats them until one succeeds or the timeout expires. */
final class LeaderClient {
    /** Finds and reaches the leader. */
    interface Transport {
        /** Returns the leader's id, or an empty string if none is known. */
        String getLeaderId();

        CompletableFuture<LeaderReply> send(String leaderId, LeaderRequest request, Duration timeout);
    }

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final EventLoop loop;
    private final Transport transport;

    LeaderClient(EventLoop loop, Transport transport) {
        this.loop = loop;
        this.transport = transport;
    }

    /**
     * Sends {@code request}; call it on the loop. The future completes on the loop, and fails with a
     * {@link RequestRefusedException} or a {@link TimeoutException}.
     */
    CompletableFuture<LeaderReply> callLeader(LeaderRequest request, Duration timeout) {
        Call call = new Call(request, timeout);
        call.pollLeader();
        return call.result;
    }

    private final class Call {
        final CompletableFuture<LeaderReply> result = new CompletableFuture<>();
        final long startNanos = loop.getNanoTime();
        final LeaderRequest request;
        final Duration timeout;
        /** The node that has the latest attempt, or empty if that attempt has failed. */
        String pendingLeaderId = "";

        String lastFailure = "no leader is known";
        EventLoop.Timer timer = () -> {};

        Call(LeaderRequest request, Duration timeout) {
            this.request = request;
            this.timeout = timeout;
        }

        /** A paused leader never answers, so a new leader gets the request without waiting for the earlier attempt. */
        void pollLeader() {
            Duration remaining = timeout.minus(loop.getElapsed(startNanos));
            if (remaining.compareTo(Duration.ZERO) <= 0) {
                result.completeExceptionally(new TimeoutException("the Raft leader did not complete %s within %d ms: %s"
                        .formatted(request.getActionCase(), timeout.toMillis(), lastFailure)));
                return;
            }
            String leaderId = transport.getLeaderId();
            if (!leaderId.isEmpty() && !leaderId.equals(pendingLeaderId)) {
                pendingLeaderId = leaderId;
                lastFailure = "no reply from " + leaderId;
                loop.whenComplete(transport.send(leaderId, request, remaining), this::handleReply, error -> {
                    if (pendingLeaderId.equals(leaderId)) {
                        pendingLeaderId = "";
                        lastFailure = String.valueOf(error.getMessage());
                    }
                });
            }
            timer = loop.schedule(POLL_INTERVAL, this::pollLeader);
        }

        void handleReply(LeaderReply reply) {
            timer.cancel();
            if (reply.getRefusal().isEmpty()) {
                result.complete(reply);
            } else {
                result.completeExceptionally(new RequestRefusedException(reply.getRefusal()));
            }
        }
    }
}
