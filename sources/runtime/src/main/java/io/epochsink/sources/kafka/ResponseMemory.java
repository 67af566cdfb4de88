package io.epochsink.sources.kafka;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.InvalidReceiveException;
import org.jspecify.annotations.Nullable;

/**
 * Limits the memory of the responses that all consumers of a process hold.
 *
 * <p>A broker returns one whole batch, whatever {@code fetch.max.bytes} is. A response that exceeds its consumer's own
 * share waits in the socket for shared memory, in order of arrival within its {@link SizeClass}. See
 * journal/bug-kafka-responses-exhaust-heap.md.
 */
final class ResponseMemory {
    /** A response up to this size never waits, and is not counted. */
    private static final int MAX_UNCOUNTED_BYTES = 128 << 10;

    /** Twice a broker's default {@code message.max.bytes}. */
    private static final int MAX_SMALL_BYTES = 2 << 20;

    /** A response holds its memory during its transfer. Each class has its own, so a slow one delays no other class. */
    private enum SizeClass {
        /** Up to {@link #MAX_SMALL_BYTES} each, and half of {@code sharedBytes} in total. */
        SMALL,
        /** Up to {@code sharedBytes} in total. */
        LARGE,
        /** Above {@code sharedBytes}, and one at a time. */
        OVERSIZED
    }

    private final long sharedBytes;
    private final long maxResponseBytes;
    /** The size for which each account waits, oldest first. */
    private final Map<Account, Integer> waitingSizes = new LinkedHashMap<>();

    private final Map<SizeClass, Long> usedBytesByClass = new EnumMap<>(SizeClass.class);

    /** A response above {@code maxResponseBytes} is never admitted. */
    ResponseMemory(long sharedBytes, long maxResponseBytes) {
        this.sharedBytes = sharedBytes;
        this.maxResponseBytes = maxResponseBytes;
    }

    Account createAccount(long ownBytes) {
        return new Account(ownBytes);
    }

    private SizeClass getSizeClass(int size) {
        if (size > sharedBytes) {
            return SizeClass.OVERSIZED;
        }
        return size > MAX_SMALL_BYTES ? SizeClass.LARGE : SizeClass.SMALL;
    }

    private synchronized boolean canReserve(Account account, int size) {
        SizeClass sizeClass = getSizeClass(size);
        long claimedBytes = usedBytesByClass.getOrDefault(sizeClass, 0L);
        for (Map.Entry<Account, Integer> waiter : waitingSizes.entrySet()) {
            if (waiter.getKey().equals(account)) {
                break;
            }
            if (getSizeClass(waiter.getValue()) == sizeClass) {
                claimedBytes += waiter.getValue();
            }
        }
        return claimedBytes == 0
                || claimedBytes + size <= (sizeClass == SizeClass.SMALL ? sharedBytes / 2 : sharedBytes);
    }

    private synchronized boolean tryReserve(Account account, int size) {
        if (!canReserve(account, size)) {
            waitingSizes.put(account, size);
            return false;
        }
        SizeClass sizeClass = getSizeClass(size);
        // A response of another class, on another connection, keeps its position in the queue.
        if (getSizeClass(waitingSizes.getOrDefault(account, size)) == sizeClass) {
            waitingSizes.remove(account);
        }
        usedBytesByClass.merge(sizeClass, (long) size, Long::sum);
        return true;
    }

    private synchronized void releaseShared(int size) {
        usedBytesByClass.merge(getSizeClass(size), (long) -size, Long::sum);
    }

    private synchronized void removeWaiter(Account account) {
        waitingSizes.remove(account);
    }

    /** The memory of one client. Only its polling thread uses it. */
    final class Account implements MemoryPool {
        private final long ownBytes;
        private final IdentityHashMap<byte[], Boolean> isSharedByArray = new IdentityHashMap<>();
        /** Released arrays of the own share, which still count as used. */
        private final List<byte[]> spareArrays = new ArrayList<>();

        private long usedOwnBytes;
        /** The size of the response that last got no memory; 0 if none waits. */
        private int waitingSize;

        private boolean isWaiting;
        private int refusedSize;

        private Account(long ownBytes) {
            this.ownBytes = ownBytes;
        }

        /** The selector closes the connection if this throws. */
        @Override
        public @Nullable ByteBuffer tryAllocate(int size) {
            if (size <= MAX_UNCOUNTED_BYTES) {
                return ByteBuffer.allocate(size);
            }
            if (size > maxResponseBytes) {
                refusedSize = size;
                throw new InvalidReceiveException(
                        "A response has " + size + " bytes; the limit is " + maxResponseBytes);
            }
            byte[] array = tryAllocateOwn(size);
            boolean isShared = array == null;
            if (array == null) {
                if (!tryReserve(this, size)) {
                    waitingSize = size;
                    isWaiting = true;
                    return null;
                }
                array = new byte[size];
            }
            // The selector then asks again for each connection that still waits.
            waitingSize = 0;
            isSharedByArray.put(array, isShared);
            return ByteBuffer.wrap(array, 0, size);
        }

        /** The array of {@code buffer} may be reused at once. */
        @Override
        @SuppressWarnings("ByteBufferBackingArray") // The array only identifies an allocation.
        public void release(ByteBuffer buffer) {
            Boolean isShared = isSharedByArray.remove(buffer.array());
            if (isShared != null && isShared) {
                releaseShared(buffer.array().length);
            } else if (isShared != null) {
                spareArrays.add(buffer.array());
            }
        }

        @Override
        public long size() {
            return Long.MAX_VALUE;
        }

        @Override
        public long availableMemory() {
            return Long.MAX_VALUE;
        }

        /** The selector reads no waiting response while this is true. */
        @Override
        public boolean isOutOfMemory() {
            return waitingSize > 0
                    && usedOwnBytes - getSpareBytes() + waitingSize > ownBytes
                    && !canReserve(this, waitingSize);
        }

        boolean isWaiting() {
            return isWaiting;
        }

        /** Takes that no connection has a response without memory. */
        void stopWaiting() {
            if (isWaiting) {
                isWaiting = false;
                waitingSize = 0;
                removeWaiter(this);
            }
        }

        /** Returns the size of a response above the limit, since {@link #clearRefusedSize}; 0 if there was none. */
        int getRefusedSize() {
            return refusedSize;
        }

        void clearRefusedSize() {
            refusedSize = 0;
        }

        /** Stops counting the arrays that were not released, and never reuses them. */
        void releaseAll() {
            stopWaiting();
            isSharedByArray.forEach((array, isShared) -> {
                if (isShared) {
                    releaseShared(array.length);
                } else {
                    usedOwnBytes -= array.length;
                }
            });
            isSharedByArray.clear();
        }

        private byte @Nullable [] tryAllocateOwn(int size) {
            for (int index = spareArrays.size() - 1; index >= 0; index--) {
                if (spareArrays.get(index).length >= size) {
                    return spareArrays.remove(index);
                }
            }
            usedOwnBytes -= getSpareBytes();
            spareArrays.clear();
            if (usedOwnBytes + size > ownBytes) {
                return null;
            }
            // The margin lets a slightly larger response reuse the array.
            byte[] array = new byte[Ints.saturatedCast(Math.min(size + size / 4L, ownBytes - usedOwnBytes))];
            usedOwnBytes += array.length;
            return array;
        }

        private long getSpareBytes() {
            return spareArrays.stream().mapToLong(array -> array.length).sum();
        }
    }
}
