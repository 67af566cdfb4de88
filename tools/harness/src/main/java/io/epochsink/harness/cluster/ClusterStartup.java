package io.epochsink.harness.cluster;

import io.epochsink.admin.AdminClient;
import io.epochsink.admin.AdminException;
import io.epochsink.admin.JobFile;
import io.epochsink.harness.util.Threads;
import io.epochsink.protocol.v1.JobDetails;
import io.epochsink.protocol.v1.JobStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Brings a local cluster from stopped processes to running jobs. Each step fails at once if a process exits. */
public final class ClusterStartup {
    /** More would queue in the coordinators, and reach their timeout there. */
    private static final int MAX_CONCURRENT_SUBMISSIONS = 64;

    private final LocalCluster cluster;
    private final AdminClient admin;
    private final Duration timeout;

    /** {@code timeout} applies to each step. */
    public ClusterStartup(LocalCluster cluster, AdminClient admin, Duration timeout) {
        this.cluster = cluster;
        this.admin = admin;
        this.timeout = timeout;
    }

    /** Starts the processes that are not running, and waits until the services among them listen. */
    public void startProcesses() {
        for (Role role : Role.values()) {
            cluster.startProcesses(role);
        }
        for (ClusterProcess process : cluster.getProcesses()) {
            Integer port = cluster.getFile().ports().get(process.getId());
            if (port != null) {
                cluster.waitUntil(
                        timeout, () -> isListening(port), () -> process.getId() + " does not listen on port " + port);
            }
        }
    }

    public void submitJobs(List<JobFile> jobFiles) {
        CompletableFuture<Void> submissions = startSubmissions(admin.withTimeout(timeout), jobFiles);
        cluster.waitUntil(
                timeout.multipliedBy(2 + jobFiles.size() / MAX_CONCURRENT_SUBMISSIONS),
                submissions::isDone,
                () -> "The jobs are not submitted");
        submissions.join();
    }

    /** Waits until each job that is not paused runs with as many writers as it can have. */
    public void waitForAlignment() {
        var problem = new AtomicReference<String>();
        cluster.waitUntil(
                timeout,
                () -> {
                    problem.set(findUnalignedJob(admin, cluster.getFile().hostedWriters())
                            .orElse(""));
                    return "".equals(problem.get());
                },
                () -> String.valueOf(problem.get()));
    }

    /** Submits jobs concurrently, because each submission waits for a commit. */
    public static CompletableFuture<Void> startSubmissions(AdminClient admin, List<JobFile> jobFiles) {
        Queue<JobFile> pendingFiles = new ConcurrentLinkedQueue<>(jobFiles);
        return CompletableFuture.allOf(IntStream.range(0, Math.min(MAX_CONCURRENT_SUBMISSIONS, jobFiles.size()))
                .mapToObj(index -> Threads.startTask("submit", () -> {
                    for (JobFile file = pendingFiles.poll(); file != null; file = pendingFiles.poll()) {
                        admin.submitJob(file);
                    }
                }))
                .toArray(CompletableFuture[]::new));
    }

    /** Describes a job that does not yet run with as many of {@code hostedWriters} as it can have. */
    public static Optional<String> findUnalignedJob(AdminClient admin, Map<String, Integer> hostedWriters) {
        try {
            for (JobDetails job : admin.listJobs()) {
                JobStatus status = job.getStatus();
                String name = job.getSpec().getName();
                if (!job.getFailure().isEmpty()) {
                    throw new JobFailedException(name, job.getFailure());
                }
                int hostedCount = hostedWriters.getOrDefault(name, 0);
                int expectedCount =
                        Math.min(Math.min(status.getTargetWriterCount(), status.getSliceCount()), hostedCount);
                boolean aligned = status.getPhase().equals("running") && status.getWriterCount() >= expectedCount;
                if (!aligned && hostedCount > 0 && !status.getPhase().equals("paused")) {
                    return Optional.of("Job %s has not aligned: it is %s with %d of %d writers; blocked by: %s"
                            .formatted(
                                    name,
                                    status.getPhase(),
                                    status.getWriterCount(),
                                    expectedCount,
                                    status.getBlockedBy()));
                }
            }
            return Optional.empty();
        } catch (AdminException e) {
            return Optional.of("The coordinators do not answer: " + e.getMessage());
        }
    }

    private static boolean isListening(int port) {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return socket.isConnected();
        } catch (IOException e) {
            return false;
        }
    }
}
