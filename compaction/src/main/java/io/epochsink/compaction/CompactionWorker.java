package io.epochsink.compaction;

import io.epochsink.compaction.v1.CompactionGrpc;
import io.epochsink.compaction.v1.PollRequest;
import io.epochsink.compaction.v1.PollResponse;
import io.epochsink.protocol.security.TransportSecurity;
import io.epochsink.table.api.RewriteExecutor;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs rewrite tasks for every node of a cluster. It has one polling thread per node, so a node that hangs does not
 * delay the others, and a node that takes over a table has workers at once.
 */
final class CompactionWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CompactionWorker.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** A node plans the successor of a task as soon as it has the outcome. */
    private static final Duration POLL_DELAY_AFTER_OUTCOME = Duration.ofMillis(50);

    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

    private final Set<String> seedAddresses;
    private final TransportSecurity security;
    private final HeldTasks tasks;
    private final Map<String, Thread> pollersByAddress = new HashMap<>();
    private boolean isClosed;

    private CompactionWorker(List<String> seedAddresses, TransportSecurity security, RewriteExecutor executor) {
        this.seedAddresses = Set.copyOf(seedAddresses);
        this.security = security;
        tasks = new HeldTasks(ProcessHandle.current().pid() + "-" + UUID.randomUUID(), executor, System::nanoTime);
    }

    /** Throws {@link IllegalArgumentException} if {@code security} does not allow one of the addresses. */
    static CompactionWorker start(List<String> seedAddresses, TransportSecurity security, RewriteExecutor executor) {
        seedAddresses.forEach(security::checkAddress);
        CompactionWorker worker = new CompactionWorker(seedAddresses, security, executor);
        worker.startPollers(seedAddresses);
        return worker;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        pollersByAddress.values().forEach(Thread::interrupt);
    }

    private synchronized void startPollers(Collection<String> addresses) {
        for (String address : addresses) {
            if (!isClosed && !pollersByAddress.containsKey(address)) {
                Thread poller = new Thread(() -> runPoller(address), "compactor-poll-" + address);
                poller.setDaemon(true);
                pollersByAddress.put(address, poller);
                poller.start();
            }
        }
    }

    /** A seed is polled for ever. Another node is forgotten when it is lost, until some node lists it again. */
    private void runPoller(String address) {
        try {
            do {
                pollUntilLost(address);
            } while (seedAddresses.contains(address));
            synchronized (this) {
                pollersByAddress.remove(address);
            }
        } catch (IllegalArgumentException e) {
            LOG.error("Cannot work for the node at {}: {}", address, e.getMessage());
        } catch (InterruptedException e) {
            LOG.debug("Stopped polling {}", address, e);
        }
    }

    /** Returns once polls have failed for so long that the node has given up this worker's tasks. */
    private void pollUntilLost(String address) throws InterruptedException {
        ManagedChannel channel = security.openChannel(address);
        Semaphore endedTasks = new Semaphore(0);
        long lastAnswerNanos = System.nanoTime();
        boolean isAttached = false;
        try {
            while (true) {
                PollRequest request = tasks.createRequest(address);
                try {
                    PollResponse response = CompactionGrpc.newBlockingStub(channel)
                            .withDeadlineAfter(POLL_TIMEOUT)
                            .poll(request);
                    lastAnswerNanos = System.nanoTime();
                    tasks.applyResponse(address, response, endedTasks::release);
                    startPollers(response.getNodeAddressesList());
                    if (!isAttached) {
                        LOG.info("Working for the node at {}", address);
                        isAttached = true;
                    }
                } catch (StatusRuntimeException e) {
                    if (System.nanoTime() - lastAnswerNanos > TaskDispatcher.WORKER_TIMEOUT.toNanos()) {
                        LOG.warn("Cannot poll the node at {}: {}", address, e.getMessage());
                        return;
                    }
                }
                Duration delay = request.getOutcomesCount() > 0 ? POLL_DELAY_AFTER_OUTCOME : POLL_INTERVAL;
                if (endedTasks.tryAcquire(delay.toNanos(), TimeUnit.NANOSECONDS)) {
                    endedTasks.drainPermits();
                }
            }
        } finally {
            tasks.releaseTasks(address);
            channel.shutdownNow();
        }
    }
}
