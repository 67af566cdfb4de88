package io.epochsink.coordinator.job.budget;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import io.epochsink.runtime.SharedMemory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the heap that the reports of all jobs take on one node, from their arrival until their manifest is stored.
 * {@link SharedMemory} divides it among the jobs. It is used on the event loop only.
 */
public final class ReportMemory {
    /** It also bounds a manifest, which committers and compactors read whole. */
    private static final long MAX_EPOCH_BYTES = 88 << 20;

    private final SharedMemory memory;
    private int accountCount;

    public ReportMemory(long capacityBytes) {
        memory = new SharedMemory(capacityBytes);
    }

    public long getReservedBytes() {
        return memory.getUsedBytes();
    }

    Account openAccount() {
        accountCount++;
        return new Account();
    }

    /** The reservations of one job coordinator. */
    final class Account {
        private final SharedMemory.Account share = memory.openAccount();
        private final Set<Reservation> reservations = new LinkedHashSet<>();
        private boolean isClosed;

        private Account() {
            share.setDemandBytes(MAX_EPOCH_BYTES);
        }

        /** Returns how many job coordinators the node has. */
        int getJobCount() {
            return accountCount;
        }

        /** Returns what every job asks for at least, so that a burst of records needs no shortened epoch. */
        long getMinDemandBytes() {
            return Math.min(memory.getCapacityBytes() / 2 / accountCount, MAX_EPOCH_BYTES);
        }

        /** Reserves the memory of an epoch that is closing. The job's share counts as at least {@code minShareBytes}. */
        Reservation reserveEpoch(long demandBytes, long minShareBytes) {
            checkState(!isClosed, "Cannot reserve report memory for a job coordinator that is closed");
            long requestedBytes = Longs.constrainToRange(demandBytes, getMinDemandBytes(), MAX_EPOCH_BYTES);
            share.setDemandBytes(requestedBytes);
            Reservation reservation = new Reservation(this);
            reservations.add(reservation);
            reservation.setReservedBytes(Longs.constrainToRange(
                    share.computeLimitBytes(minShareBytes) - share.getHeldBytes(), 0, requestedBytes));
            return reservation;
        }

        private long getRemainingHardLimitBytes() {
            return memory.getCapacityBytes() + memory.getCapacityBytes() / 4 - memory.getUsedBytes();
        }

        void close() {
            if (!isClosed) {
                isClosed = true;
                accountCount--;
                List.copyOf(reservations).forEach(Reservation::release);
                share.close();
            }
        }
    }

    /** The memory of one epoch. */
    public static final class Reservation {
        private final Account account;
        private long reservedBytes;
        private long usedBytes;
        private long largestRequestBytes = 1;
        private long draftBytes;

        private Reservation(Account account) {
            this.account = account;
        }

        long getReservedBytes() {
            return reservedBytes;
        }

        public long getUsedBytes() {
            return usedBytes;
        }

        /** Returns the largest argument of {@link #tryAllocate}. */
        public long getLargestRequestBytes() {
            return largestRequestBytes;
        }

        /** Uses {@code heapBytes} more, up to the job's share. Returns false, with no effect, if they do not fit. */
        public boolean tryAllocate(long heapBytes) {
            largestRequestBytes = Math.max(largestRequestBytes, heapBytes);
            long missingBytes = usedBytes + heapBytes - reservedBytes;
            if (missingBytes > 0) {
                if (account.share.getHeldBytes() + missingBytes > account.share.computeLimitBytes(0)) {
                    return false;
                }
                setReservedBytes(reservedBytes + missingBytes);
                account.share.setDemandBytes(Math.max(reservedBytes, MAX_EPOCH_BYTES));
            }
            usedBytes += heapBytes;
            return true;
        }

        /**
         * Like {@link #tryAllocate}, for a report within its file budget. Its ranges, its first file and its dead-letter file are
         * outside that budget, so it may exceed the job's share, and the capacity by a quarter.
         */
        public boolean tryAllocateBudgeted(long heapBytes) {
            long missingBytes = usedBytes + heapBytes - reservedBytes;
            if (missingBytes > 0 && missingBytes <= account.getRemainingHardLimitBytes()) {
                setReservedBytes(reservedBytes + missingBytes);
            }
            return tryAllocate(heapBytes);
        }

        /** Drafts are not reserved, so that they never displace a report. They add at most an eighth to the reservation. */
        public boolean tryAllocateDraft(long heapBytes) {
            if (draftBytes + heapBytes > reservedBytes / 8) {
                return false;
            }
            draftBytes += heapBytes;
            return true;
        }

        /** Returns the unused part, once no further report will arrive. */
        public void releaseUnusedBytes() {
            setReservedBytes(usedBytes);
        }

        /** It may be called more than once. */
        public void release() {
            usedBytes = 0;
            setReservedBytes(0);
            account.reservations.remove(this);
        }

        private void setReservedBytes(long newReservedBytes) {
            account.share.setHeldBytes(account.share.getHeldBytes() + newReservedBytes - reservedBytes);
            reservedBytes = newReservedBytes;
        }
    }
}
