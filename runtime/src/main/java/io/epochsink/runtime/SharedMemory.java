package io.epochsink.runtime;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Divides memory by {@link FairShares} among holders from which it cannot be taken back. It is not thread-safe.
 *
 * <p>A holder that is blocked keeps its bytes when its share falls. So no holder may take more than it leaves free, and
 * shares are computed as if one more claimant with unlimited demand had already arrived.
 */
public final class SharedMemory {
    private final long capacityBytes;
    private final Set<Account> accounts = new LinkedHashSet<>();
    private long usedBytes;

    public SharedMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public Account openAccount() {
        Account account = new Account();
        accounts.add(account);
        return account;
    }

    /** The demand and the bytes of one holder. */
    public final class Account {
        private long demandBytes;
        private long heldBytes;

        private Account() {}

        /** The demand lowers the limits of the other accounts. */
        public void setDemandBytes(long demandBytes) {
            this.demandBytes = demandBytes;
        }

        /** Returns the most that this account may hold now. Its share counts as at least {@code minShareBytes}. */
        public long computeLimitBytes(long minShareBytes) {
            LongStream otherDemands =
                    accounts.stream().filter(account -> account != this).mapToLong(account -> account.demandBytes);
            long shareBytes = FairShares.computeLevel(
                    capacityBytes, LongStream.concat(otherDemands, LongStream.of(Long.MAX_VALUE, Long.MAX_VALUE)));
            return Math.min(Math.max(shareBytes, minShareBytes), (capacityBytes - usedBytes + heldBytes) / 2);
        }

        public long getHeldBytes() {
            return heldBytes;
        }

        public void setHeldBytes(long newHeldBytes) {
            usedBytes += newHeldBytes - heldBytes;
            heldBytes = newHeldBytes;
        }

        /** Frees the account's bytes. It may be called more than once. */
        public void close() {
            setHeldBytes(0);
            accounts.remove(this);
        }
    }
}
