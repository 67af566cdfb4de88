package io.epochsink.coordinator.pool;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochsink.coordinator.state.Jobs;
import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.protocol.Limits;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.JobShare;
import io.epochsink.protocol.v1.JobSpec;
import io.epochsink.protocol.v1.JobState;
import io.epochsink.protocol.v1.Ownership;
import io.epochsink.protocol.v1.PoolOffer;
import io.epochsink.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pools that one node knows, from the offers on its streams and the jobs in the replicated state. */
public final class Pools {
    /** Bounds every measurement, so that their sums are finite. */
    private static final double MAX_RATE = 1e15;

    private record Identity(String pool, String processName) {}

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final Predicate<Ownership> isLocalOwner;
    private final Function<JobState, CompletableFuture<Void>> uploadProbe;
    private final SortedMap<String, Pool> pools = new TreeMap<>();
    private final Map<PoolStream, Identity> identities = new HashMap<>();

    private final OfferMemory offerMemory = new OfferMemory();

    private @Nullable ClusterState state;

    /** {@code uploadProbe} stores an empty object in the directories of a job's table. */
    public Pools(
            EventLoop loop,
            ReplicatedLog log,
            Predicate<Ownership> isLocalOwner,
            Function<JobState, CompletableFuture<Void>> uploadProbe) {
        this.uploadProbe = uploadProbe;
        this.loop = loop;
        this.log = log;
        this.isLocalOwner = isLocalOwner;
    }

    public void onClusterState(ClusterState state) {
        this.state = state;
        SortedMap<String, List<JobState>> jobsByPool = Jobs.listJobs(state).stream()
                .filter(job -> !job.getSpec().getPool().isEmpty())
                .collect(Collectors.groupingBy(job -> job.getSpec().getPool(), TreeMap::new, Collectors.toList()));
        jobsByPool.keySet().forEach(this::getOrCreatePool);
        pools.forEach((name, pool) -> {
            List<JobState> jobs = jobsByPool.getOrDefault(name, List.of());
            // Without a job there is no owner, and every node tells the processes to stop their writers.
            pool.onJobStates(
                    jobs, jobs.isEmpty() || isLocalOwner.test(jobs.get(0).getOwner()), state.getLastTerm());
        });
        pools.values().removeIf(Pool::isEmpty);
    }

    /** Replaces {@link #onClusterState} for a state in which only {@code jobs} differ, and not in their specs or owners. */
    public void onJobProgress(List<JobState> jobs) {
        jobs.forEach(job ->
                Optional.ofNullable(pools.get(job.getSpec().getPool())).ifPresent(pool -> pool.onJobProgress(job)));
    }

    /** Takes a process's offer, and returns why it is refused, if it is. */
    public Optional<String> acceptOffer(PoolStream stream, PoolOffer offer) {
        if (!isValidOffer(offer)) {
            return Optional.of(
                    "A PoolOffer needs names that match " + Limits.NAME + ", and counts and rates within their limits");
        }
        Identity identity = new Identity(offer.getPool(), offer.getProcessName());
        if (!identities.computeIfAbsent(stream, key -> identity).equals(identity)) {
            return Optional.of("The pool and the process_name of a stream cannot change");
        }
        PoolOffer trimmed = OfferMemory.trimOffer(offer);
        if (!offerMemory.reserveOffer(stream, trimmed)) {
            return Optional.of(
                    "The PoolOffers of this credential need more than their share of the memory, of at most %d bytes"
                            .formatted(OfferMemory.MAX_BYTES_PER_CREDENTIAL));
        }
        return getOrCreatePool(offer.getPool()).acceptOffer(stream, trimmed)
                ? Optional.empty()
                : Optional.of("Another process of pool %s has the name %s"
                        .formatted(offer.getPool(), offer.getProcessName()));
    }

    public void onStreamClosed(PoolStream stream) {
        offerMemory.releaseOffer(stream);
        Identity identity = identities.remove(stream);
        if (identity != null) {
            getOrCreatePool(identity.pool()).removeProcess(identity.processName(), stream);
        }
    }

    /** Returns why the writers of {@code job} cannot be placed, if they cannot. */
    public Optional<String> findBlocker(JobSpec job) {
        return Optional.ofNullable(pools.get(job.getPool())).flatMap(pool -> pool.findBlocker(job.getName()));
    }

    public Optional<String> findProcessError(JobSpec job) {
        return Optional.ofNullable(pools.get(job.getPool())).flatMap(pool -> pool.findProcessError(job.getName()));
    }

    public List<PoolStatus> listStatuses() {
        return pools.values().stream().map(Pool::getStatus).toList();
    }

    @CanIgnoreReturnValue
    private Pool getOrCreatePool(String name) {
        return pools.computeIfAbsent(name, key -> {
            Pool pool = new Pool(name, loop, log, uploadProbe);
            if (state != null) {
                pool.onJobStates(List.of(), true, state.getLastTerm());
            }
            return pool;
        });
    }

    private static boolean isValidOffer(PoolOffer offer) {
        return Limits.NAME.matcher(offer.getPool()).matches()
                && Limits.NAME.matcher(offer.getProcessName()).matches()
                && (offer.getZone().isEmpty()
                        || Limits.NAME.matcher(offer.getZone()).matches())
                && offer.getCapacityCores() > 0
                && offer.getCapacityCores() <= Limits.MAX_PROCESS_CORES
                && offer.getSharesCount() <= Limits.MAX_JOBS
                && offer.getSharesList().stream().allMatch(Pools::isValidShare);
    }

    private static boolean isValidShare(JobShare share) {
        return Limits.NAME.matcher(share.getJob()).matches()
                && share.getWriterCount() > 0
                && share.getWriterCount() <= Limits.MAX_WRITERS_PER_JOB
                && Stream.of(share.getLoadCores(), share.getRecordsPerSecond(), share.getBytesPerSecond())
                        .allMatch(rate -> rate >= 0 && rate <= MAX_RATE);
    }
}
