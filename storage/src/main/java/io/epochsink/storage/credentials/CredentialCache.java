package io.epochsink.storage.credentials;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Comparators;
import io.epochsink.runtime.DaemonThreads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current credentials of each table. A use in the second half of their lifetime renews them in the background, so
 * no request under load waits, and an outage of the source has no effect until they expire. Thread-safe.
 */
public final class CredentialCache {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialCache.class);
    /** Limits the calls to the source for one table, whatever the store refuses and the catalog states. */
    private static final Duration MIN_FETCH_INTERVAL = Duration.ofSeconds(1);
    /** Also keeps a catalog's value from overflowing a time in nanoseconds. */
    private static final Duration MAX_LIFETIME = Duration.ofDays(1);

    private static final Executor FETCH_THREADS =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("credentials"));

    private final CredentialSource source;
    private final Executor executor;
    private final LongSupplier nanoClock;
    private final LoadingCache<String, Entry> entriesByTable =
            CacheBuilder.newBuilder().expireAfterAccess(MAX_LIFETIME).build(CacheLoader.from(Entry::new));

    private record Lease(TableCredentials credentials, long renewalNanos, long expiryNanos) {}

    public CredentialCache(CredentialSource source) {
        this(source, FETCH_THREADS, System::nanoTime);
    }

    CredentialCache(CredentialSource source, Executor executor, LongSupplier nanoClock) {
        this.source = source;
        this.executor = executor;
        this.nanoClock = nanoClock;
    }

    /**
     * Returns the credentials of {@code table} with their remaining lifetime. It does not block.
     *
     * @param refusedAccessKeyId a credential that the store has refused, or empty. The result has it again if the source has no other.
     */
    public CompletableFuture<TableCredentials> getCredentials(String table, String refusedAccessKeyId) {
        return entriesByTable
                .getUnchecked(table)
                .getLease(refusedAccessKeyId)
                .thenApply(lease -> new TableCredentials(
                        lease.credentials().credentials(),
                        Duration.ofNanos(lease.expiryNanos() - nanoClock.getAsLong())));
    }

    private final class Entry {
        private final String table;
        private @Nullable Lease lease;
        private @Nullable CompletableFuture<Lease> lastFetch;
        private long lastFetchEndNanos;
        private boolean isFailing;

        Entry(String table) {
            this.table = table;
        }

        synchronized CompletableFuture<Lease> getLease(String refusedAccessKeyId) {
            long nowNanos = nanoClock.getAsLong();
            Lease current = lease;
            if (current == null
                    || nowNanos - current.expiryNanos() >= 0
                    || current.credentials().containsKey(refusedAccessKeyId)) {
                return startFetch(refusedAccessKeyId, nowNanos);
            }
            if (nowNanos - current.renewalNanos() >= 0) {
                var unused = startFetch("", nowNanos);
            }
            return CompletableFuture.completedFuture(current);
        }

        /** Returns the last fetch instead if it is running, or has just ended. */
        private CompletableFuture<Lease> startFetch(String refusedAccessKeyId, long nowNanos) {
            if (lastFetch == null
                    || (lastFetch.isDone() && nowNanos - lastFetchEndNanos >= MIN_FETCH_INTERVAL.toNanos())) {
                lastFetch = CompletableFuture.supplyAsync(() -> fetchLease(refusedAccessKeyId), executor);
            }
            return lastFetch;
        }

        private Lease fetchLease(String refusedAccessKeyId) {
            long startNanos = nanoClock.getAsLong();
            try {
                TableCredentials credentials = source.fetchCredentials(table, refusedAccessKeyId);
                long lifetimeNanos =
                        Comparators.min(credentials.lifetime(), MAX_LIFETIME).toNanos();
                Lease fetched = new Lease(credentials, startNanos + lifetimeNanos / 2, startNanos + lifetimeNanos);
                recordLease(fetched);
                return fetched;
            } catch (RuntimeException e) {
                recordFailure(e);
                throw e;
            }
        }

        private synchronized void recordLease(Lease fetched) {
            lease = fetched;
            lastFetchEndNanos = nanoClock.getAsLong();
            isFailing = false;
        }

        private synchronized void recordFailure(RuntimeException failure) {
            lastFetchEndNanos = nanoClock.getAsLong();
            if (!isFailing && lease != null) {
                LOG.warn("Cannot renew the storage credentials of table {}: {}", table, failure.getMessage());
            }
            isFailing = true;
        }
    }
}
