package io.epochsink.sources.kafka;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** Looks up whether compaction can explain the missing records of one topic, without blocking. It is thread-safe. */
final class TopicCompaction {
    private static final Duration RESULT_LIFETIME = Duration.ofMinutes(1);
    /** Short, so that a resumed job sees a new permission. */
    private static final Duration REFUSAL_LIFETIME = Duration.ofSeconds(1);

    /** The caller repeats its call once {@link #getLookup} is complete. */
    static final class PendingException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        private final transient CompletableFuture<?> lookup;

        private PendingException(CompletableFuture<?> lookup) {
            this.lookup = lookup;
        }

        CompletableFuture<?> getLookup() {
            return lookup;
        }
    }

    /** Nothing shows whether the topic is compacted. */
    static final class UnknownPolicyException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        private UnknownPolicyException(String topic) {
            super(
                    "the writer may not read the topic's cleanup.policy. If the topic is compacted, grant the writer DescribeConfigs on topic "
                            + topic + ", and resume the job");
        }
    }

    private final String topic;
    private final KafkaAdmin admin;
    private final Executor executor;
    private @Nullable CompletableFuture<Optional<String>> lookup;
    private long expiryNanos;

    TopicCompaction(String topic, KafkaAdmin admin, Executor executor) {
        this.topic = topic;
        this.admin = admin;
        this.executor = executor;
    }

    /**
     * Returns whether the topic's {@code cleanup.policy} has {@code compact}.
     *
     * @throws UnknownPolicyException if the brokers do not disclose it
     * @throws PendingException while the request is in flight
     * @throws KafkaException if the request has failed; the next call repeats it
     */
    synchronized boolean mayBeCompacted() {
        if (lookup == null || System.nanoTime() - expiryNanos > 0) {
            expiryNanos = System.nanoTime() + RESULT_LIFETIME.toNanos();
            lookup = CompletableFuture.supplyAsync(() -> admin.fetchCleanupPolicy(topic), executor);
        }
        if (!lookup.isDone()) {
            throw new PendingException(lookup);
        }
        try {
            Optional<String> policy = lookup.join();
            if (policy.isEmpty()) {
                expiryNanos = Math.min(expiryNanos, System.nanoTime() + REFUSAL_LIFETIME.toNanos());
                throw new UnknownPolicyException(topic);
            }
            return policy.get().contains(TopicConfig.CLEANUP_POLICY_COMPACT);
        } catch (CompletionException e) {
            lookup = null;
            throw new KafkaException(e);
        }
    }
}
