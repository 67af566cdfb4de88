package io.epochsink.coordinator.pool;

import com.google.common.collect.Maps;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.JobShare;
import io.epochsink.protocol.v1.PoolOffer;
import io.epochsink.protocol.v1.PoolPlacement;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One process of a pool: what it reports, and what it should run. */
final class PoolProcess {
    /** A name belongs to a credential, so a process cannot take that of one which is trusted with other jobs. */
    record Key(String name, Set<String> credentialScope) {
        Key(String name, PoolStream stream) {
            this(name, stream.getCredentialScope());
        }
    }

    final Key key;
    final String name;
    final String zone;
    final PoolStream stream;

    /** By job name. A process starts with what it already runs, so a new placer moves nothing. */
    final Map<String, Integer> plannedCounts = new TreeMap<>();

    double capacityCores;
    float pausedFraction;

    /** Whether the process stays slower than its peers. {@link Pool} maintains it. */
    boolean isSlow;

    /** The load with {@link #plannedCounts}. {@link PoolPlanner} maintains it. */
    double plannedCores;

    private Map<String, JobShare> shares = Map.of();
    private double measuredCores;
    private final long startedUnixMillis;
    private boolean hasError;
    private boolean hasErrorBeyondSources;
    private boolean overloaded;
    private boolean warmUpSent;
    private long overloadedSinceNanos;
    private @Nullable Map<String, Integer> sentCounts;

    PoolProcess(PoolStream stream, PoolOffer offer, long nowNanos) {
        this.stream = stream;
        name = offer.getProcessName();
        key = new Key(name, stream);
        zone = offer.getZone();
        startedUnixMillis = offer.getStartedUnixMs();
        acceptOffer(offer, nowNanos);
        adoptRunningWriters();
    }

    void acceptOffer(PoolOffer offer, long nowNanos) {
        capacityCores = offer.getCapacityCores();
        pausedFraction = offer.getPausedFraction();
        shares = new TreeMap<>();
        offer.getSharesList().forEach(share -> shares.put(share.getJob(), share));
        measuredCores =
                shares.values().stream().mapToDouble(JobShare::getLoadCores).sum();
        if (!overloaded) {
            overloadedSinceNanos = nowNanos;
        }
        overloaded = measuredCores > PoolPlanner.MAX_UTILIZATION * capacityCores;
    }

    void adoptRunningWriters() {
        plannedCounts.clear();
        shares.forEach((job, share) -> plannedCounts.put(job, share.getWriterCount()));
        sentCounts = null;
    }

    JobShare getShare(String job) {
        return shares.getOrDefault(job, JobShare.getDefaultInstance());
    }

    Collection<JobShare> getShares() {
        return shares.values();
    }

    int getPlannedCount(String job) {
        return plannedCounts.getOrDefault(job, 0);
    }

    boolean hasStartedAfter(PoolOffer other) {
        return other.getStartedUnixMs() > 0 && other.getStartedUnixMs() < startedUnixMillis;
    }

    /** A stopped job keeps its last error, which says nothing about the process now. */
    void classifyErrors(Predicate<String> isStopped) {
        hasError = false;
        hasErrorBeyondSources = false;
        for (JobShare share : shares.values()) {
            if (!isStopped.test(share.getJob())) {
                hasError = !share.getError().isEmpty();
                hasErrorBeyondSources = hasError && (hasErrorBeyondSources || !share.getIsSourceError());
                if (!hasError) {
                    return;
                }
            }
        }
    }

    /** Returns whether the process has running jobs, and an error for each, as of {@link #classifyErrors}. */
    boolean hasError() {
        return hasError;
    }

    boolean hasError(String job) {
        return !getShare(job).getError().isEmpty();
    }

    boolean hasErrorBeyondSource(String job) {
        return hasError(job) && !getShare(job).getIsSourceError();
    }

    /** Like {@link #hasError()}, and one of the errors is not that of a source. */
    boolean hasErrorBeyondSources() {
        return hasErrorBeyondSources;
    }

    double getMeasuredCores() {
        return measuredCores;
    }

    boolean isOverloadedFor(Duration duration, long nowNanos) {
        return overloaded && nowNanos - overloadedSinceNanos >= duration.toNanos();
    }

    /** Returns whether a planned writer has not yet reached its job's coordinator. */
    boolean isStarting(String job) {
        return getShare(job).getRegisteredCount() < getPlannedCount(job);
    }

    /**
     * Sends the plan if it has changed, or if {@code repeat} is set and the process runs something else. Writers of
     * {@code startingJobs} are stopped only once their replacements are standbys, so that a move takes one round.
     */
    void sendPlacement(long rank, Collection<PoolJob> jobs, Set<String> startingJobs, boolean repeat) {
        Map<String, Integer> counts = new TreeMap<>(plannedCounts);
        Map<String, Integer> runningCounts = Maps.transformValues(shares, JobShare::getWriterCount);
        runningCounts.forEach((job, count) -> {
            if (startingJobs.contains(job)) {
                counts.merge(job, count, Math::max);
            }
        });
        PoolPlacement.Builder placement = PoolPlacement.newBuilder();
        if (repeat && !warmUpSent) {
            jobs.stream()
                    .map(PoolJob::getState)
                    .filter(job ->
                            job.getAdopted() && stream.canWriteJob(job.getSpec().getName()))
                    .findFirst()
                    .ifPresent(job -> placement.setWarmUpSpec(job.getSpec()).setWarmUpLayout(job.getLayout()));
            warmUpSent = placement.hasWarmUpSpec();
        }
        if (placement.hasWarmUpSpec() || !counts.equals(sentCounts) || (repeat && !counts.equals(runningCounts))) {
            sentCounts = counts;
            stream.send(CoordinatorMessage.newBuilder()
                    .setPoolPlacement(placement.setRank(rank).putAllWriterCounts(counts))
                    .build());
        }
    }
}
