package io.epochsink.storage;

import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Repeats a throttled read for as long as the store accepts others, so that many threads slow down to its rate. */
public final class ThrottledReads implements ObjectStorage {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(10);

    private final ObjectStorage delegate;
    private volatile long successNanos = System.nanoTime();

    public ThrottledReads(ObjectStorage delegate) {
        this.delegate = delegate;
    }

    @Override
    public byte[] getObject(String location) {
        return retryRead(() -> delegate.getObject(location));
    }

    @Override
    public byte[] getRange(String location, long offset, int length) {
        return retryRead(() -> delegate.getRange(location, offset, length));
    }

    @Override
    public OptionalLong getObjectSize(String location) {
        return retryRead(() -> delegate.getObjectSize(location));
    }

    @Override
    public Iterator<StoredObject> listObjects(String prefix, String startAfter) {
        return delegate.listObjects(prefix, startAfter);
    }

    @Override
    public void putObject(String location, byte[] content) {
        delegate.putObject(location, content);
    }

    @Override
    public ObjectUpload startUpload(String location) {
        return delegate.startUpload(location);
    }

    @Override
    public void deleteObjects(Collection<String> locations) {
        delegate.deleteObjects(locations);
    }

    @Override
    public void close() {
        delegate.close();
    }

    private <T> T retryRead(Supplier<T> read) {
        for (int retryIndex = S3Timeouts.MAX_ATTEMPTS; ; retryIndex++) {
            try {
                T result = read.get();
                successNanos = System.nanoTime();
                return result;
            } catch (UncheckedIOException e) {
                if (!ThrottlingRetries.isThrottling(Throwables.getRootCause(e))
                        || System.nanoTime() - successNanos > PROGRESS_TIMEOUT.toNanos()
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LockSupport.parkNanos(S3Timeouts.drawBackoffNanos(retryIndex));
            }
        }
    }
}
