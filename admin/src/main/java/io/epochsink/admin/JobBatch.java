package io.epochsink.admin;

import io.epochsink.monitoring.ErrorMessages;
import io.grpc.Status;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Runs one action for each of many jobs, several at a time, and prints their output in order. */
final class JobBatch {
    private static final int THREAD_COUNT = 16;

    private record Outcome(
            String job, String output, @Nullable String error) {}

    private JobBatch() {}

    /**
     * Runs {@code action} with each job's name. A refusal of one job does not stop the others, but an unreachable cluster does.
     *
     * @throws AdminException after all actions have ended, if one has failed
     */
    static void runActions(Collection<String> jobs, PrintWriter out, BiConsumer<String, PrintWriter> action) {
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        AtomicBoolean isUnavailable = new AtomicBoolean();
        List<String> failedJobs = new ArrayList<>();
        try {
            List<CompletableFuture<Outcome>> outcomes = jobs.stream()
                    .map(job -> CompletableFuture.supplyAsync(() -> runAction(job, action, isUnavailable), executor))
                    .toList();
            for (CompletableFuture<Outcome> future : outcomes) {
                Outcome outcome = future.join();
                out.print(outcome.output());
                if (outcome.error() != null) {
                    out.printf("Job %s: %s%n", outcome.job(), outcome.error());
                    failedJobs.add(outcome.job());
                }
                out.flush();
            }
        } finally {
            executor.shutdownNow();
        }
        if (!failedJobs.isEmpty()) {
            throw new AdminException(
                    Status.Code.FAILED_PRECONDITION,
                    "stopped after errors for %d of %d jobs, the first for job %s"
                            .formatted(failedJobs.size(), jobs.size(), failedJobs.get(0)));
        }
    }

    private static Outcome runAction(String job, BiConsumer<String, PrintWriter> action, AtomicBoolean isUnavailable) {
        if (isUnavailable.get()) {
            return new Outcome(job, "", "not attempted, because the call for another job timed out");
        }
        StringWriter output = new StringWriter();
        try {
            action.accept(job, new PrintWriter(output));
            return new Outcome(job, output.toString(), null);
        } catch (RuntimeException error) {
            if (error instanceof AdminException refusal
                    && (refusal.getCode() == Status.Code.UNAVAILABLE
                            || refusal.getCode() == Status.Code.DEADLINE_EXCEEDED)) {
                isUnavailable.set(true);
            }
            return new Outcome(job, output.toString(), ErrorMessages.describeError(error));
        }
    }
}
