package io.epochsink.coordinator.table;

import io.epochsink.runtime.ExponentialBackoff;
import io.epochsink.table.api.CommitIntent.JobDeadLetters;
import io.epochsink.table.api.PublicationException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Retries the jobs whose dead letters have failed a build in requests of their own, so that they do not fail those of the others. */
final class FailedPublications {
    private static final ExponentialBackoff BACKOFF =
            new ExponentialBackoff(Duration.ofMillis(100), Duration.ofMillis(6_400));

    private record Failure(String error, int count, long retryNanos) {}

    private final CommitContext context;
    private final Map<String, Failure> failuresByJob = new TreeMap<>();
    private boolean wasLastCallARetry;

    FailedPublications(CommitContext context) {
        this.context = context;
    }

    /** Returns the part of {@code backlog} for the next request. Retries alternate with the other jobs. */
    List<JobDeadLetters> selectJobs(List<JobDeadLetters> backlog) {
        List<JobDeadLetters> others = backlog.stream()
                .filter(job -> !failuresByJob.containsKey(job.job()))
                .toList();
        List<JobDeadLetters> retries = backlog.stream().filter(this::isRetryDue).toList();
        return retries.isEmpty() || (wasLastCallARetry && !others.isEmpty()) ? others : retries;
    }

    /** Forgets the jobs that have nothing to publish. */
    void retainJobs(List<JobDeadLetters> backlog) {
        failuresByJob
                .keySet()
                .retainAll(backlog.stream().map(JobDeadLetters::job).collect(Collectors.toSet()));
    }

    void recordCall(List<JobDeadLetters> jobs) {
        wasLastCallARetry = jobs.stream().anyMatch(job -> failuresByJob.containsKey(job.job()));
    }

    void recordSuccess(List<JobDeadLetters> jobs) {
        jobs.forEach(job -> failuresByJob.remove(job.job()));
    }

    void recordFailure(PublicationException error) {
        Failure previous = failuresByJob.get(error.getJob());
        int count = previous == null ? 0 : previous.count();
        failuresByJob.put(
                error.getJob(),
                new Failure(
                        "Cannot publish the dead letters of job %s: %s".formatted(error.getJob(), error.getMessage()),
                        count + 1,
                        context.loop.getNanoTime() + BACKOFF.getDelay(count).toNanos()));
    }

    /** Returns the last error of a job that awaits its retry; empty if there is none. */
    String getError() {
        return failuresByJob.values().stream().map(Failure::error).findFirst().orElse("");
    }

    private boolean isRetryDue(JobDeadLetters job) {
        Failure failure = failuresByJob.get(job.job());
        return failure != null && context.alarm.checkOrArmDeadline(failure.retryNanos());
    }
}
