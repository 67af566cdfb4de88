package io.epochsink.writer.staging;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Bounds the memory of encoded files that are not stored yet. Requests start in order of arrival, and wait in the
 * writers' logs while the budget is used up. A job that holds nothing is always admitted, so that one job's
 * unreachable bucket does not stop the others.
 */
final class AdmissionQueue {
    private final Executor executor;
    private final int maxEncodingCount;
    private final long maxHeldBytes;
    private final Set<Ticket> waiting = new LinkedHashSet<>();
    private final Map<String, Integer> admittedCountByJob = new HashMap<>();
    private int encodingCount;
    private long heldBytes;

    AdmissionQueue(Executor executor, int maxEncodingCount, long maxHeldBytes) {
        this.executor = executor;
        this.maxEncodingCount = maxEncodingCount;
        this.maxHeldBytes = maxHeldBytes;
    }

    /** One request's share of the budget. Its task calls {@link #finishEncoding} and then {@link #release}. */
    final class Ticket {
        private final String job;
        private final Consumer<Ticket> task;
        private long sizeBytes;

        private Ticket(String job, Consumer<Ticket> task) {
            this.job = job;
            this.task = task;
        }

        /** Removes the request if it has not been admitted. */
        void withdraw() {
            synchronized (AdmissionQueue.this) {
                waiting.remove(this);
            }
        }

        void finishEncoding(long encodedBytes) {
            synchronized (AdmissionQueue.this) {
                encodingCount--;
                sizeBytes = encodedBytes;
                heldBytes += encodedBytes;
            }
            startAdmissibleTasks();
        }

        void release() {
            synchronized (AdmissionQueue.this) {
                heldBytes -= sizeBytes;
                admittedCountByJob.computeIfPresent(job, (name, count) -> count == 1 ? null : count - 1);
            }
            startAdmissibleTasks();
        }
    }

    Ticket submitTask(String job, Consumer<Ticket> task) {
        Ticket ticket = new Ticket(job, task);
        synchronized (this) {
            waiting.add(ticket);
        }
        startAdmissibleTasks();
        return ticket;
    }

    private void startAdmissibleTasks() {
        for (Ticket ticket : admitTickets()) {
            executor.execute(() -> ticket.task.accept(ticket));
        }
    }

    private synchronized List<Ticket> admitTickets() {
        List<Ticket> admitted = new ArrayList<>();
        for (Iterator<Ticket> tickets = waiting.iterator(); tickets.hasNext() && encodingCount < maxEncodingCount; ) {
            Ticket ticket = tickets.next();
            if (heldBytes < maxHeldBytes || !admittedCountByJob.containsKey(ticket.job)) {
                tickets.remove();
                encodingCount++;
                admittedCountByJob.merge(ticket.job, 1, Integer::sum);
                admitted.add(ticket);
            }
        }
        return admitted;
    }
}
