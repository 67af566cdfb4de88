package io.epochsink.sources.jsonl;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * The content indexes of all jobs of a process. An index can be built again from its files, so those that are not in use are
 * evicted, the least recently used first. It is thread-safe.
 */
final class IndexCache {
    private static final int BYTES_PER_FILE = 1 << 10;

    private final int maxFileCount;
    /** Limits the leased indexes. */
    private final Semaphore filePermits;

    private final Map<Object, Lease> idleLeasesByOwner = new LinkedHashMap<>();
    /** Of the leased and the idle indexes. */
    private long totalFileCount;

    /** The exclusive use of an index, which is kept for its owner's next lease only after {@link #retainIndex}. */
    final class Lease implements AutoCloseable {
        final ContentIndex index;

        private final Object owner;
        private final int fileCount;
        private boolean isRetained;

        private Lease(Object owner, int fileCount, ContentIndex index) {
            this.owner = owner;
            this.fileCount = fileCount;
            this.index = index;
        }

        void retainIndex() {
            isRetained = true;
        }

        @Override
        public void close() {
            endLease(this);
            filePermits.release(countPermits(fileCount));
        }
    }

    IndexCache(long maxBytes) {
        maxFileCount = (int) Math.max(3, maxBytes / BYTES_PER_FILE);
        filePermits = new Semaphore(maxFileCount);
    }

    /** Waits until there is memory for {@code fileCount} files. The index is empty unless that of {@code owner} is cached. */
    Lease leaseIndex(Object owner, int fileCount) {
        filePermits.acquireUninterruptibly(countPermits(fileCount));
        return startLease(owner, fileCount);
    }

    synchronized void removeIndex(Object owner) {
        Lease idle = idleLeasesByOwner.remove(owner);
        totalFileCount -= idle == null ? 0 : idle.fileCount;
    }

    /** A job has two indexes, so one whose files hang leaves room for the others. */
    private int countPermits(int fileCount) {
        return Math.min(fileCount, maxFileCount / 3);
    }

    private synchronized Lease startLease(Object owner, int fileCount) {
        Lease previous = idleLeasesByOwner.get(owner);
        removeIndex(owner);
        totalFileCount += fileCount;
        evictIndexes();
        return new Lease(owner, fileCount, previous == null ? new ContentIndex() : previous.index);
    }

    private synchronized void endLease(Lease lease) {
        if (lease.isRetained) {
            idleLeasesByOwner.put(lease.owner, lease);
            evictIndexes();
        } else {
            totalFileCount -= lease.fileCount;
        }
    }

    private void evictIndexes() {
        for (Iterator<Lease> idle = idleLeasesByOwner.values().iterator();
                totalFileCount > maxFileCount && idle.hasNext(); ) {
            totalFileCount -= idle.next().fileCount;
            idle.remove();
        }
    }
}
