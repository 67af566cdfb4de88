package io.epochsink.sources.format;

import io.epochsink.runtime.Futures;
import io.epochsink.sources.schema.RegisteredSchema;
import io.epochsink.sources.schema.SchemaException;
import io.epochsink.sources.schema.SchemaId;
import io.epochsink.sources.schema.SchemaRegistry;
import io.epochsink.sources.spi.SourceException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Fetches the schema of each key or value of one partition before its record is logged, so that staging need not wait. */
final class SchemaResolver {
    /** Spares the partition a pause and another fetch if the registry answers promptly. It counts from the request, which all partitions share. */
    private static final Duration INLINE_WAIT = Duration.ofMillis(20);
    /** Corrupt records have many unknown ids, and each would otherwise hold its partition for the whole lag. */
    private static final int LATER_ID_SPEEDUP = 30;
    /** It is the timeout of a request, so that those to a hung registry do not accumulate. */
    private static final Duration HISTORY_RETRY_DELAY = Duration.ofSeconds(5);

    /** The schema is cached unless the record {@code isWaiting} or has a {@code rejection}. */
    record Outcome(boolean isWaiting, Optional<String> rejection) {
        static final Outcome RESOLVED = new Outcome(false, Optional.empty());

        boolean isResolved() {
            return !isWaiting && rejection.isEmpty();
        }
    }

    private final JobFormat format;
    private final RecordPart part;
    private final Duration maxRegistryLag;
    private byte[] resolvedHeader = {};
    private String resolvedTopic = "";
    private boolean isWaiting;
    private @Nullable CompletableFuture<Optional<String>> pendingMappingCheck;
    /** A record from before this time was in the partition during a whole lag in which the registry lacked an id. */
    private long verifiedUntilUnixMs = Long.MIN_VALUE;

    private long verificationTimeNanos;
    private volatile Optional<String> registryError = Optional.empty();
    private volatile HistoryWaits historyWaits = new HistoryWaits(false);

    /** {@code maxRegistryLag} is how long a replica of the registry can lack a schema that a producer has registered. */
    SchemaResolver(JobFormat format, RecordPart part, Duration maxRegistryLag) {
        this.format = format;
        this.part = part;
        this.maxRegistryLag = maxRegistryLag;
    }

    /** Any thread may call it. */
    void setHistoryWaits(HistoryWaits waits) {
        historyWaits = waits;
    }

    /** Returns why the latest record waits for its schema. Any thread may call it. */
    Optional<String> findError() {
        return registryError;
    }

    /** If it {@code blocks}, it takes the registry's first answer, and throws if there is none. A misspelled mapping causes a {@link SourceException}. */
    Outcome resolveSchema(ByteBuffer content, ConsumerRecord<?, ?> record, boolean blocks) {
        SchemaRegistry registry = format.registry();
        byte[] bytes = content.array();
        int start = content.arrayOffset() + content.position();
        int end = start + part.measureHeader(bytes, start, content.remaining());
        if (registry == null
                || end == start
                || (Arrays.equals(bytes, start, end, resolvedHeader, 0, resolvedHeader.length)
                        && resolvedTopic.equals(record.topic()))) {
            return Outcome.RESOLVED;
        }
        SchemaId id = SchemaId.readId(bytes, start, end - start);
        SchemaRegistry.Key key = format.createRegistryKey(id, record.topic(), part);
        SchemaRegistry.Request request = registry.requestSchema(key, format.creationTimeNanos());
        boolean isResolved = awaitSchema(request, blocks);
        Optional<String> denial = isResolved
                ? historyWaits.findReason(record.topic(), request.schema().join())
                : Optional.empty();
        if (denial.isPresent()) {
            var unused = registry.requestSchema(key, System.nanoTime() - HISTORY_RETRY_DELAY.toNanos());
            registryError = Optional.of("Waiting for the versions of schema " + id.text() + ": " + denial.get());
            return new Outcome(true, Optional.empty());
        }
        if (isResolved && !tryCheckMappings(record.topic(), request.schema().join(), blocks)) {
            return new Outcome(true, Optional.empty());
        }
        Optional<SchemaException> failure =
                isResolved ? Optional.empty() : findPermanentFailure(request, record.timestamp(), blocks);
        isWaiting = !isResolved && failure.isEmpty();
        if (isWaiting && blocks) {
            throw request.findFailure().orElseThrow();
        }
        registryError = isWaiting
                ? request.findFailure()
                        .map(error -> "Waiting for schema " + id.text() + ": " + error.getMessage())
                        .or(() -> registryError)
                : Optional.empty();
        if (isResolved
                || (part == RecordPart.VALUE
                        && format.isJson()
                        && failure.filter(SchemaException::permitsPlainJson).isPresent())) {
            resolvedHeader = Arrays.copyOfRange(bytes, start, end);
            resolvedTopic = record.topic();
            return Outcome.RESOLVED;
        }
        return new Outcome(isWaiting, failure.map(error -> "schema " + id.text() + ": " + error.getMessage()));
    }

    /** Returns false if the registry has not answered yet. */
    private boolean tryCheckMappings(String topic, RegisteredSchema schema, boolean blocks) {
        CompletableFuture<Optional<String>> check = pendingMappingCheck == null
                ? format.mappingCheck().requestCheck(topic, part, schema)
                : pendingMappingCheck;
        if (!blocks && !check.isDone()) {
            pendingMappingCheck = check;
            return false;
        }
        pendingMappingCheck = null;
        try {
            check.join().ifPresent(error -> {
                throw new SourceException("In the registry, " + error
                        + ". Correct the mapping with job update, or register the field, and resume the job");
            });
            return true;
        } catch (CompletionException e) {
            if (blocks) {
                throw e;
            }
            registryError = Optional.of(
                    "Cannot check source.mapping: " + Futures.unwrapError(e).getMessage());
            return false;
        }
    }

    private boolean awaitSchema(SchemaRegistry.Request request, boolean blocks) {
        CompletableFuture<Boolean> outcome = request.schema().handle((schema, error) -> error == null);
        if (blocks || outcome.isDone()) {
            return outcome.join();
        }
        long remainingNanos = request.sendTimeNanos() + INLINE_WAIT.toNanos() - System.nanoTime();
        return !isWaiting
                && remainingNanos > 0
                && outcome.completeOnTimeout(false, remainingNanos, TimeUnit.NANOSECONDS)
                        .join();
    }

    private Optional<SchemaException> findPermanentFailure(
            SchemaRegistry.Request request, long recordUnixMs, boolean blocks) {
        Optional<SchemaException> failure = request.findPermanentFailure(blocks ? Duration.ZERO : maxRegistryLag);
        boolean followsUnknownId = recordUnixMs < verifiedUntilUnixMs
                && System.nanoTime() - verificationTimeNanos < maxRegistryLag.toNanos();
        if (failure.isEmpty() && followsUnknownId) {
            failure = request.findPermanentFailure(maxRegistryLag.dividedBy(LATER_ID_SPEEDUP));
        }
        if (failure.isPresent() && failure.get().getReason() == SchemaException.Reason.NOT_FOUND) {
            verifiedUntilUnixMs = System.currentTimeMillis() - maxRegistryLag.toMillis();
            verificationTimeNanos = System.nanoTime();
        }
        return failure;
    }
}
