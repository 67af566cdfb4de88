package io.epochsink.coordinator.job.budget;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import io.epochsink.protocol.v1.FileBudget;
import io.epochsink.protocol.v1.InlineRows;
import io.epochsink.protocol.v1.Report;
import io.epochsink.protocol.v1.StagedFile;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the heap that the reports of all jobs take on one node, from their arrival until their manifest is stored. It
 * is used on the event loop only.
 *
 * <p>Half of the capacity is divided equally among the node's jobs, so no job can take another's share. The other half
 * is lent: to jobs with a backlog, and for reports that exceed their budget. An epoch may borrow at most as much as then
 * remains, so a large borrower always leaves some for small ones. journal/report-budget.md has the alternatives.
 */
public final class ReportMemory {
    /** It also bounds a manifest, which committers and compactors read whole. */
    private static final long MAX_GRANTED_BYTES = 88 << 20;

    /** One thread encodes the inline rows of an epoch, on the path to its commit. */
    private static final long MAX_INLINE_BYTES = 24 << 20;

    // A parsed description and its manifest entry; ReportMemoryTest compares them with the budget that writers get.
    private static final int HEAP_BYTES_PER_SERIALIZED_BYTE = 4;
    private static final int HEAP_BYTES_PER_FILE = 800;
    private static final int HEAP_BYTES_PER_ELEMENT = 130;

    private static final int GRANTED_BYTES_PER_FILE = 4_096;
    private static final int GRANTED_BYTES_PER_DESCRIPTION_BYTE = 16;

    private final long capacityBytes;
    private int accountCount;
    private long reservedBytes;
    private long lentBytes;

    public ReportMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    public Account openAccount() {
        accountCount++;
        return new Account();
    }

    public static long estimateHeapBytes(Report report) {
        long heapBytes = (long) HEAP_BYTES_PER_SERIALIZED_BYTE * report.getSerializedSize();
        for (StagedFile file : Iterables.concat(report.getFilesList(), report.getDeadLetterFilesList())) {
            long elementCount = (long) file.getColumnsCount() + file.getPartitionCount() + file.getSplitOffsetsCount();
            heapBytes += HEAP_BYTES_PER_FILE + HEAP_BYTES_PER_ELEMENT * elementCount;
        }
        for (InlineRows rows : report.getInlineRowsList()) {
            // The content is held once, and the encoded file is not larger than the uncompressed rows.
            heapBytes += HEAP_BYTES_PER_FILE
                    + (long) HEAP_BYTES_PER_ELEMENT * rows.getPartitionCount()
                    + Integer.toUnsignedLong(rows.getUncompressedBytes())
                    - (HEAP_BYTES_PER_SERIALIZED_BYTE - 1L) * rows.getContent().size();
        }
        return heapBytes;
    }

    private long getLendableBytes() {
        return Math.min(capacityBytes / 2 - lentBytes, capacityBytes - reservedBytes);
    }

    /** The reservations of one job coordinator. */
    public final class Account {
        private final Set<Reservation> reservations = new LinkedHashSet<>();
        private boolean isClosed;

        /** Reserves the memory of an epoch that is closing. */
        public Reservation reserveEpoch(boolean hasBacklog) {
            checkState(!isClosed, "Cannot reserve report memory for a job coordinator that is closed");
            Reservation reservation = new Reservation(this);
            reservations.add(reservation);
            long shareBytes = Math.min(capacityBytes / 2 / accountCount, MAX_GRANTED_BYTES);
            reservation.setReservedBytes(Math.min(shareBytes, capacityBytes - reservedBytes), 0);
            if (hasBacklog) {
                reservation.setReservedBytes(
                        reservation.ownBytes, Math.min(getLendableBytes() / 4, MAX_GRANTED_BYTES - shareBytes));
            }
            return reservation;
        }

        public void close() {
            if (!isClosed) {
                isClosed = true;
                accountCount--;
                List.copyOf(reservations).forEach(Reservation::release);
            }
        }
    }

    /** The memory of one epoch. */
    public final class Reservation {
        private final Account account;
        private long ownBytes;
        private long borrowedBytes;
        private long usedBytes;
        private long largestRequestBytes = 1;
        private long draftBytes;

        private Reservation(Account account) {
            this.account = account;
        }

        public long getUsedBytes() {
            return usedBytes;
        }

        /** Returns the largest argument of {@link #tryAllocate}. */
        public long getLargestRequestBytes() {
            return largestRequestBytes;
        }

        /** Returns what a group that gets these fractions of the reservation may report. */
        public FileBudget computeBudget(
                double fileFraction, double inlineFraction, int maxFileCount, int maxInlinePartitionBytes) {
            long inlineBytes = maxInlinePartitionBytes == 0 ? 0 : Math.min(ownBytes / 2, MAX_INLINE_BYTES);
            long grantedBytes = (long) (fileFraction * (ownBytes + borrowedBytes - inlineBytes));
            return FileBudget.newBuilder()
                    .setMaxInlineBytes((int) (inlineFraction * inlineBytes))
                    .setMaxInlinePartitionBytes(maxInlinePartitionBytes)
                    .setMaxFileCount((int) Math.max(1, Math.min(grantedBytes / GRANTED_BYTES_PER_FILE, maxFileCount)))
                    .setMaxDescriptionBytes(grantedBytes / GRANTED_BYTES_PER_DESCRIPTION_BYTE)
                    .build();
        }

        /** Uses {@code heapBytes} more, borrowing if necessary. Returns false, with no effect, if they do not fit. */
        public boolean tryAllocate(long heapBytes) {
            largestRequestBytes = Math.max(largestRequestBytes, heapBytes);
            long missingBytes = usedBytes + heapBytes - ownBytes - borrowedBytes;
            if (missingBytes > 0) {
                if (borrowedBytes + missingBytes > getLendableBytes() - missingBytes) {
                    return false;
                }
                setReservedBytes(ownBytes, borrowedBytes + missingBytes);
            }
            usedBytes += heapBytes;
            return true;
        }

        /** Drafts are not reserved, so that they never displace a report. They add at most an eighth to the job's share. */
        public boolean tryAllocateDraft(long heapBytes) {
            if (draftBytes + heapBytes > ownBytes / 8) {
                return false;
            }
            draftBytes += heapBytes;
            return true;
        }

        /** Returns the unused part, once no further report will arrive. */
        public void releaseUnusedBytes() {
            long usedOwnBytes = Math.min(usedBytes, ownBytes);
            setReservedBytes(usedOwnBytes, usedBytes - usedOwnBytes);
        }

        /** It may be called more than once. */
        public void release() {
            usedBytes = 0;
            setReservedBytes(0, 0);
            account.reservations.remove(this);
        }

        private void setReservedBytes(long newOwnBytes, long newBorrowedBytes) {
            reservedBytes += newOwnBytes + newBorrowedBytes - ownBytes - borrowedBytes;
            lentBytes += newBorrowedBytes - borrowedBytes;
            ownBytes = newOwnBytes;
            borrowedBytes = newBorrowedBytes;
            checkState(
                    0 <= lentBytes && lentBytes <= reservedBytes && reservedBytes <= capacityBytes,
                    "Report memory has lentBytes %s and reservedBytes %s of capacityBytes %s",
                    lentBytes,
                    reservedBytes,
                    capacityBytes);
        }
    }
}
