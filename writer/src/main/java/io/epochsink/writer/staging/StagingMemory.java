package io.epochsink.writer.staging;

import com.google.common.primitives.Longs;
import io.epochsink.runtime.SharedMemory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The pool from which all requests of a process lease memory for decoded rows and unstored files. A request that gets
 * no lease waits with its records in the log. A holder never waits for more, so there is no deadlock.
 */
final class StagingMemory {
    private final SharedMemory memory;
    private final long capacityBytes;
    private final Set<Lease> waiting = new LinkedHashSet<>();
    private final Set<Lease> stalled = new HashSet<>();

    StagingMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        memory = new SharedMemory(capacityBytes);
    }

    final class Lease {
        private final SharedMemory.Account account = memory.openAccount();
        private final long requiredBytes;
        private final long estimatedBytes;
        private final Consumer<Lease> grantListener;

        private Lease(long requiredBytes, long estimatedBytes, Consumer<Lease> grantListener) {
            this.requiredBytes = requiredBytes;
            this.estimatedBytes = estimatedBytes;
            this.grantListener = grantListener;
            account.setDemandBytes(Math.max(requiredBytes, estimatedBytes));
        }

        /** Returns whether the lease has at least {@code totalBytes}, after growing if the pool allows it. */
        boolean tryGrow(long totalBytes) {
            synchronized (StagingMemory.this) {
                if (totalBytes > account.getHeldBytes()) {
                    account.setDemandBytes(Math.max(totalBytes, estimatedBytes));
                    if (totalBytes <= computeLimitBytes()) {
                        account.setHeldBytes(totalBytes);
                    }
                }
                return account.getHeldBytes() >= totalBytes;
            }
        }

        /** Returns the size to which the lease can grow at present. */
        long computeLimitBytes() {
            synchronized (StagingMemory.this) {
                return Math.max(account.getHeldBytes(), account.computeLimitBytes(getMinShareBytes()));
            }
        }

        /** Sets the size of a granted lease to what its holder still references. */
        void resizeTo(long totalBytes) {
            synchronized (StagingMemory.this) {
                account.setDemandBytes(totalBytes);
                account.setHeldBytes(totalBytes);
            }
            grantLeases();
        }

        /** Makes other requests stop waiting for this lease's memory, because its uploads may hang. */
        void markStalled() {
            synchronized (StagingMemory.this) {
                if (account.getHeldBytes() > 0) {
                    stalled.add(this);
                }
            }
            grantLeases();
        }

        /** Ends a granted lease. */
        void close() {
            synchronized (StagingMemory.this) {
                account.close();
                stalled.remove(this);
            }
            grantLeases();
        }

        /** Has no effect if the lease has been granted. */
        void cancelRequest() {
            synchronized (StagingMemory.this) {
                if (waiting.remove(this)) {
                    account.close();
                }
            }
            grantLeases();
        }

        private boolean tryGrant() {
            long limitBytes = computeLimitBytes();
            // In a small heap, one record can need more than any limit. It must still be staged.
            if (limitBytes < Math.max(requiredBytes, Math.min(estimatedBytes, getMinLeaseBytes()))
                    && memory.getUsedBytes() > capacityBytes / 4) {
                return false;
            }
            account.setHeldBytes(Math.max(requiredBytes, Longs.min(estimatedBytes, limitBytes, getMinShareBytes())));
            return true;
        }
    }

    /** Returns the size to which a request is limited while its uploads fail and memory is scarce. */
    long getProbeBytes() {
        return capacityBytes / 512;
    }

    /** Returns whether a request waits, or would get less than the minimum share. */
    synchronized boolean isScarce() {
        return !waiting.isEmpty() || capacityBytes - memory.getUsedBytes() < 2 * getMinShareBytes();
    }

    synchronized long getUsedBytes() {
        return memory.getUsedBytes();
    }

    /**
     * Requests a lease of at least {@code requiredBytes}.
     *
     * @param grantListener runs once, on any thread and possibly before this method returns; it must not block
     */
    Lease requestLease(long requiredBytes, long estimatedBytes, Consumer<Lease> grantListener) {
        Lease lease;
        synchronized (this) {
            lease = new Lease(requiredBytes, estimatedBytes, grantListener);
            waiting.add(lease);
        }
        grantLeases();
        return lease;
    }

    /** Returns a granted lease at once, or none if memory is scarce. */
    synchronized Optional<Lease> tryAcquireSpareLease(long estimatedBytes) {
        Lease lease = new Lease(0, estimatedBytes, granted -> {});
        if (!isScarce() && lease.tryGrant()) {
            return Optional.of(lease);
        }
        lease.account.close();
        return Optional.empty();
    }

    /** With smaller shares, many backlogs would all make small files. Some of them wait instead. */
    private long getMinShareBytes() {
        return capacityBytes / 8;
    }

    /** Returns the size with which a request starts if it cannot get its estimate. */
    private long getMinLeaseBytes() {
        return (capacityBytes
                        - stalled.stream()
                                .mapToLong(lease -> lease.account.getHeldBytes())
                                .sum())
                / 32;
    }

    private void grantLeases() {
        for (Lease lease : removeGrantableLeases()) {
            lease.grantListener.accept(lease);
        }
    }

    /** Large requests are granted in order of arrival. Small ones may overtake them. */
    private synchronized List<Lease> removeGrantableLeases() {
        List<Lease> granted = new ArrayList<>();
        boolean isLargeLeaseWaiting = false;
        for (Iterator<Lease> leases = waiting.iterator(); leases.hasNext(); ) {
            Lease lease = leases.next();
            boolean isLarge = Math.max(lease.requiredBytes, lease.estimatedBytes) > getMinLeaseBytes();
            if (!(isLarge && isLargeLeaseWaiting) && lease.tryGrant()) {
                leases.remove();
                granted.add(lease);
            } else {
                isLargeLeaseWaiting |= isLarge;
            }
        }
        return granted;
    }
}
