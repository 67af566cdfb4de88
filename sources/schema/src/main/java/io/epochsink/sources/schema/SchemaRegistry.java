package io.epochsink.sources.schema;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochsink.runtime.DaemonThreads;
import io.epochsink.runtime.Futures;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Fetches the schemas of one registry in the background, and caches them by id. It is thread-safe. */
public final class SchemaRegistry {
    private static final int MAX_SCHEMA_COUNT = 1_000;
    private static final int THREAD_COUNT = 4;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    /** A replica of the registry can lack a schema that a producer has just registered. */
    private static final Duration MAX_REPLICATION_LAG = Duration.ofSeconds(30);

    private final RegistryClient client;
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            DaemonThreads.createFactory("schema-registry"));
    private final Cache<Integer, Request> requestsById =
            CacheBuilder.newBuilder().maximumSize(MAX_SCHEMA_COUNT).build();

    /**
     * The latest attempt to fetch one schema.
     *
     * @param schema fails with a {@link SchemaException}
     * @param missingSince when the first of the consecutive requests that found no such schema was sent
     */
    public record Request(CompletableFuture<RecordSchema> schema, Instant sendTime, Instant missingSince) {
        public Optional<SchemaException> findFailure() {
            return schema.handle((unused, error) ->
                            Optional.ofNullable(error).map(cause -> (SchemaException) Futures.unwrapError(cause)))
                    .getNow(Optional.empty());
        }

        /** Returns the failure, if no retry can help a record that was produced at {@code recordTime}. */
        public Optional<SchemaException> findPermanentFailure(Instant recordTime) {
            Instant replicatedUntil = sendTime.minus(MAX_REPLICATION_LAG);
            return findFailure().filter(failure -> switch (failure.getReason()) {
                case INVALID -> true;
                case NOT_FOUND -> recordTime.isBefore(replicatedUntil) || missingSince.isBefore(replicatedUntil);
                case UNAVAILABLE -> false;
            });
        }
    }

    public SchemaRegistry(URI url, Map<String, String> clientProperties) {
        client = new RegistryClient(url, clientProperties);
        executor.allowCoreThreadTimeOut(true);
    }

    /** Does not block. A request that has failed is sent again, but not before the retry delay. */
    public synchronized Request requestSchema(int id) {
        Request previous = requestsById.getIfPresent(id);
        Instant now = Instant.now();
        if (previous != null
                && (!previous.schema.isCompletedExceptionally()
                        || Duration.between(previous.sendTime, now).abs().compareTo(RETRY_DELAY) < 0)) {
            return previous;
        }
        Instant missingSince =
                previous != null && previous.findFailure().orElseThrow().getReason() == SchemaException.Reason.NOT_FOUND
                        ? previous.missingSince
                        : now;
        Request request =
                new Request(CompletableFuture.supplyAsync(() -> client.fetchSchema(id), executor), now, missingSince);
        requestsById.put(id, request);
        return request;
    }
}
