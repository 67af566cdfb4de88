package io.epochsink.table.commit;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.api.CommitIntent.JobEpochs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link StagedFileVerifier} for the jobs of one table in the background. Thread-safe.
 *
 * <p>After an outage every job needs the check. Each is committed soon after its own has ended, so no job waits long
 * for another's files. A result serves one request, so the request that ends an outage has a check of its own.
 */
public final class EpochVerifier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EpochVerifier.class);
    private static final int MAX_CONCURRENT_CHECKS = 8;
    /** How long a request waits for all its checks, before it goes without the jobs whose checks are slow. */
    private static final Duration BATCH_TIMEOUT = Duration.ofMillis(500);

    /** The end of one job's check. Its epochs can be committed unless there is a {@code missingFile}. */
    public record Result(JobEpochs job, Optional<String> missingFile) {}

    private record TimedResult(Result result, long endNanos) {
        boolean isExpired() {
            return System.nanoTime() - endNanos >= StagedFileVerifier.MAX_UNVERIFIED_AGE.toNanos();
        }
    }

    private record Check(JobEpochs job, CompletableFuture<TimedResult> future) {}

    private final StagedFileVerifier files;
    private final List<Executor> queues;

    /** Only jobs of the latest batch have an entry, which bounds the checks that wait in {@link #queues}. */
    private final Map<String, Check> checksByJob = new HashMap<>();

    private int nextQueueIndex;

    public EpochVerifier(ObjectStorage storage, Executor executor) {
        files = new StagedFileVerifier(storage, executor);
        queues = Stream.generate(() -> MoreExecutors.newSequentialExecutor(executor))
                .limit(MAX_CONCURRENT_CHECKS)
                .toList();
    }

    /**
     * Returns the results that are known, in the order of {@code jobs}, and blocks until there is one. If the first
     * check to end has failed, it throws that failure. The next call repeats failed checks.
     */
    public List<Result> awaitResults(LoadedTable base, List<JobEpochs> jobs) {
        List<CompletableFuture<TimedResult>> checks = startChecks(base, jobs);
        CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new))
                .exceptionally(failure -> null)
                .completeOnTimeout(null, BATCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (checks.stream().noneMatch(EpochVerifier::hasSucceeded)) {
            CompletableFuture.anyOf(checks.toArray(CompletableFuture[]::new)).join();
        }
        List<Result> results = checks.stream()
                .filter(EpochVerifier::hasSucceeded)
                .map(check -> check.join().result())
                .toList();
        removeChecks(results);
        return results;
    }

    /** Cancels the checks that have not started. */
    @Override
    public synchronized void close() {
        checksByJob.values().forEach(check -> check.future().cancel(false));
    }

    private synchronized List<CompletableFuture<TimedResult>> startChecks(LoadedTable base, List<JobEpochs> jobs) {
        Map<String, Check> previousChecks = new HashMap<>(checksByJob);
        checksByJob.clear();
        List<CompletableFuture<TimedResult>> futures = new ArrayList<>();
        for (JobEpochs job : jobs) {
            if (job.epochs().stream().allMatch(epoch -> StagedFileVerifier.isRecent(epoch.getClosedAtUnixMs()))) {
                futures.add(CompletableFuture.completedFuture(createResult(job, Optional.empty())));
                continue;
            }
            Check check = previousChecks.get(job.job());
            if (check != null && isReusable(check, job)) {
                previousChecks.remove(job.job());
            } else {
                check = startCheck(base, job);
            }
            checksByJob.put(job.job(), check);
            futures.add(check.future());
        }
        previousChecks.values().forEach(obsolete -> obsolete.future().cancel(false));
        return futures;
    }

    private synchronized void removeChecks(List<Result> results) {
        results.forEach(result -> checksByJob.remove(result.job().job()));
    }

    private Check startCheck(LoadedTable base, JobEpochs job) {
        nextQueueIndex = (nextQueueIndex + 1) % queues.size();
        return new Check(job, CompletableFuture.supplyAsync(() -> checkFiles(base, job), queues.get(nextQueueIndex)));
    }

    private TimedResult checkFiles(LoadedTable base, JobEpochs job) {
        try {
            return createResult(
                    job,
                    job.epochs().stream()
                            .flatMap(epoch -> files.findMissingFile(base, epoch).stream())
                            .findFirst());
        } catch (RuntimeException error) {
            LOG.warn("Job {}: cannot check that its staged files exist: {}", job.job(), error.toString());
            throw error;
        }
    }

    private static TimedResult createResult(JobEpochs job, Optional<String> missingFile) {
        return new TimedResult(new Result(job, missingFile), System.nanoTime());
    }

    private static boolean isReusable(Check check, JobEpochs job) {
        CompletableFuture<TimedResult> future = check.future();
        return check.job().equals(job)
                && (!future.isDone() || (hasSucceeded(future) && !future.join().isExpired()));
    }

    private static boolean hasSucceeded(CompletableFuture<?> future) {
        return future.isDone() && !future.isCompletedExceptionally();
    }
}
