package io.epochsink.writer.staging;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The pool from which all requests of a process lease memory for decoded rows and unstored files. A request that gets
 * no lease waits with its records in the log. A holder never waits for more, so there is no deadlock.
 *
 * <p>Large leases are granted in order of arrival, and cannot use the last quarter of the pool. Jobs with a backlog or
 * with unreachable storage therefore leave memory for the ordinary epochs of the others.
 */
final class StagingMemory {
    private final long capacityBytes;
    private final long maxLeaseBytes;
    private final long maxSmallLeaseBytes;
    private final Set<Lease> waiting = new LinkedHashSet<>();
    private long usedBytes;

    StagingMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        maxLeaseBytes = capacityBytes / 2;
        maxSmallLeaseBytes = capacityBytes / 32;
    }

    final class Lease {
        private final Consumer<Lease> grantListener;
        private long sizeBytes;

        private Lease(long sizeBytes, Consumer<Lease> grantListener) {
            this.sizeBytes = sizeBytes;
            this.grantListener = grantListener;
        }

        /** Returns whether the lease has at least {@code totalBytes}, after growing if the pool allows it. */
        boolean tryGrow(long totalBytes) {
            synchronized (StagingMemory.this) {
                if (totalBytes > sizeBytes && totalBytes <= maxLeaseBytes && hasSpace(sizeBytes, totalBytes)) {
                    setSize(totalBytes);
                }
                return sizeBytes >= totalBytes;
            }
        }

        /** Sets the size of a granted lease to what its holder still references. 0 ends the lease. */
        void resizeTo(long totalBytes) {
            synchronized (StagingMemory.this) {
                setSize(totalBytes);
            }
            grantLeases();
        }

        /** Has no effect if the lease has been granted. */
        void cancelRequest() {
            synchronized (StagingMemory.this) {
                waiting.remove(this);
            }
            grantLeases();
        }

        private void setSize(long totalBytes) {
            usedBytes += totalBytes - sizeBytes;
            sizeBytes = totalBytes;
        }
    }

    /** Returns the most that a request should wait for. It can grow from there while memory is free. */
    long getMaxInitialBytes() {
        return capacityBytes / 8;
    }

    /** Returns the size to which a request is limited while its uploads fail and others wait for memory. */
    long getProbeBytes() {
        return capacityBytes / 512;
    }

    synchronized boolean hasWaitingRequests() {
        return !waiting.isEmpty();
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** {@code grantListener} runs once, on any thread and possibly before this method returns. It must not block. */
    Lease requestLease(long sizeBytes, Consumer<Lease> grantListener) {
        Lease lease = new Lease(sizeBytes, grantListener);
        synchronized (this) {
            waiting.add(lease);
        }
        grantLeases();
        return lease;
    }

    private boolean hasSpace(long heldBytes, long totalBytes) {
        long limitBytes = totalBytes <= maxSmallLeaseBytes ? capacityBytes : capacityBytes - capacityBytes / 4;
        return usedBytes - heldBytes + totalBytes <= limitBytes;
    }

    private void grantLeases() {
        for (Lease lease : removeGrantableLeases()) {
            lease.grantListener.accept(lease);
        }
    }

    private synchronized List<Lease> removeGrantableLeases() {
        List<Lease> granted = new ArrayList<>();
        boolean isLargeLeaseWaiting = false;
        for (Iterator<Lease> leases = waiting.iterator(); leases.hasNext(); ) {
            Lease lease = leases.next();
            boolean isLarge = lease.sizeBytes > maxSmallLeaseBytes;
            // In a small heap, one record can need more than maxLeaseBytes. It must still be staged.
            if (!(isLarge && isLargeLeaseWaiting) && hasSpace(0, Math.min(lease.sizeBytes, maxLeaseBytes))) {
                leases.remove();
                usedBytes += lease.sizeBytes;
                granted.add(lease);
            } else {
                isLargeLeaseWaiting |= isLarge;
            }
        }
        return granted;
    }
}
