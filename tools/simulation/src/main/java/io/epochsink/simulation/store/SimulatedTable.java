package io.epochsink.simulation.store;

import com.google.common.base.Strings;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.StoredFile;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One table in a compare-and-swap catalog. Like a real one it checks only a request's requirements: it does not look at
 * watermarks, never deduplicates, and goes on with a call whose caller has died.
 */
public final class SimulatedTable {
    private static final int MAX_METADATA_LOG_LENGTH = 12;
    private static final List<CallOutcome> ERRORS = List.of(
            new CallOutcome.Conflict(),
            new CallOutcome.Throttled(Duration.ofSeconds(1)),
            new CallOutcome.Failed("simulated error"));

    /** The latest rewrites, which compactors keep for a new committer. */
    final Queue<Map.Entry<RewriteTask, RewriteResult>> recentRewrites = EvictingQueue.create(8);

    private final Scheduler scheduler;
    private final ObjectStore objects;
    private final RandomGenerator latencyRandom;
    private final ExternalClient externalClient;
    private final List<TableListener> listeners = new ArrayList<>();
    private final List<Runnable> heldCalls = new ArrayList<>();
    private final Multiset<String> callsByMachine = HashMultiset.create();
    private final Set<CatalogLimitation> limitations = EnumSet.noneOf(CatalogLimitation.class);
    private final NavigableMap<Long, TableState> versionsByNanos = new TreeMap<>();
    private StoreProfile profile;
    private TableState state;
    private Duration replicaLag = Duration.ZERO;
    private double faultProbability;
    private long freeNanos;
    private long callCount;
    private long loadCount;
    private boolean holding;
    private boolean failingLoads;
    private boolean droppingAll;

    public SimulatedTable(
            Scheduler scheduler,
            ObjectStore objects,
            String name,
            Map<String, String> properties,
            StoreProfile profile) {
        this.scheduler = scheduler;
        this.objects = objects;
        this.profile = profile;
        latencyRandom = scheduler.splitRandom();
        state = new TableState(name, properties);
        versionsByNanos.put(Long.MIN_VALUE, state);
        externalClient = new ExternalClient(scheduler, objects, this);
    }

    public String getName() {
        return state.name;
    }

    /** Returns the current version, without a load. */
    public TableState getState() {
        return state;
    }

    /** Returns the version that was current just before {@code nanos}. */
    public TableState getStateBefore(long nanos) {
        return versionsByNanos.lowerEntry(nanos).getValue();
    }

    /** Returns the id of the schema of the last change that returned before {@code nanos}. */
    public int getSchemaIdAt(long nanos) {
        return Math.min(getStateBefore(nanos).schemaId, state.schemaId);
    }

    public ExternalClient getExternalClient() {
        return externalClient;
    }

    public void addListener(TableListener listener) {
        listeners.add(listener);
    }

    public long getCallCount() {
        return callCount;
    }

    public int getCallCount(String machine) {
        return callsByMachine.count(machine);
    }

    public long getLoadCount() {
        return loadCount;
    }

    public void setProfile(StoreProfile profile) {
        this.profile = profile;
    }

    public boolean hasLimitation(CatalogLimitation... anyOf) {
        return Arrays.stream(anyOf).anyMatch(limitations::contains);
    }

    public void addLimitation(CatalogLimitation limitation) {
        limitations.add(limitation);
    }

    /** Serves half of the loads from a replica that is {@code lag} behind. */
    public void setReplicaLag(Duration lag) {
        replicaLag = lag;
    }

    /** Sets the probability of each of: a very late request, a lost request, a wrong reply, a lost reply, a failed storage call. */
    public void setFaultProbability(double probability) {
        faultProbability = probability;
    }

    /** Sets whether new commit calls hang until {@link #releaseHeldCalls}. */
    public void setHolding(boolean holding) {
        this.holding = holding;
    }

    /** Sets whether every load fails, while the storage and commit calls still work. */
    public void setFailingLoads(boolean failingLoads) {
        this.failingLoads = failingLoads;
    }

    public int getHeldCallCount() {
        return heldCalls.size();
    }

    /** Applies and answers the held calls at once. */
    public void releaseHeldCalls() {
        heldCalls.forEach(Runnable::run);
        heldCalls.clear();
    }

    /** Sets whether every commit call is acknowledged and not applied. */
    public void setDroppingAll(boolean droppingAll) {
        this.droppingAll = droppingAll;
    }

    /** Makes the compactors list each recent rewrite twice, as if two committers had planned it. */
    public void duplicateRecentRewrites() {
        recentRewrites.addAll(List.copyOf(recentRewrites));
    }

    /** Makes {@code version} current. An earlier version stands for a restore of the catalog from a backup. */
    public void setState(TableState version) {
        TableState previous = state;
        state = version;
        versionsByNanos.put(scheduler.getNowNanos(), version);
        notifyListeners(listener -> listener.onVersion(previous, version));
    }

    TableState loadState() {
        loadCount++;
        if (failingLoads) {
            throw new UncheckedIOException(new IOException("simulated catalog error"));
        }
        return !replicaLag.isZero() && scheduler.drawChance(0.5)
                ? getStateBefore(scheduler.getNowNanos() - replicaLag.toNanos())
                : state;
    }

    boolean drawFault() {
        return scheduler.drawChance(faultProbability);
    }

    void notifyListeners(Consumer<TableListener> event) {
        listeners.forEach(event);
    }

    /** Stores and publishes the version that {@code change} makes of a copy of the current one. */
    void updateState(Consumer<TableState> change) {
        TableState next = state.createSuccessor();
        change.accept(next);
        if (hasLimitation(CatalogLimitation.HIDES_HISTORY)) {
            next.references.keySet().retainAll(Set.of(TableState.MAIN));
            next.snapshots.keySet().retainAll(Set.of(next.getHeadSnapshotId()));
            next.metadataLog.clear();
        }
        String location = next.name + "/" + Strings.padStart(Long.toString(next.versionNumber), 5, '0') + "-"
                + new UUID(0, objects.createId()) + ".metadata.json";
        objects.putObject(location, next.name, new StoredFile.MetadataFile(next.versionNumber), next);
        next.metadataLog.add(location);
        if (next.metadataLog.size() > MAX_METADATA_LOG_LENGTH) {
            next.metadataLog.remove(0);
        }
        setState(next);
    }

    void receiveCall(SimulatedRequest request, Consumer<CallOutcome> reply) {
        callCount++;
        callsByMachine.add(request.sender().getMachine());
        if (holding) {
            heldCalls.add(() -> reply.accept(createOutcome(request, applyRequest(request))));
            return;
        }
        if (drawFault()) {
            scheduler.countBranch("request held in the catalog");
            scheduler.schedule(scheduler.drawDuration(500, 20_000), () -> applyRequest(request));
            reply.accept(scheduler.drawElement(ERRORS));
            return;
        }
        boolean dropped = droppingAll || drawFault();
        boolean[] applied = {false};
        serveCall(() -> applied[0] = !dropped && applyRequest(request), () -> {
            if (dropped) {
                scheduler.countBranch("request acknowledged and not applied");
                reply.accept(new CallOutcome.Acknowledged());
            } else if (drawFault()) {
                scheduler.countBranch(applied[0] ? "request applied and answered with an error" : "request failed");
                reply.accept(scheduler.drawElement(ERRORS));
            } else if (!drawFault()) {
                reply.accept(createOutcome(request, applied[0]));
            }
        });
    }

    void serveCall(Runnable swap, Runnable reply) {
        long latencyNanos = profile.drawLatency(latencyRandom).toNanos();
        double swapFraction = latencyRandom.nextDouble();
        long waitNanos = profile.serialized() ? Math.max(0, freeNanos - scheduler.getNowNanos()) : 0;
        freeNanos = scheduler.getNowNanos() + waitNanos + latencyNanos;
        long swapNanos = profile.swapsLast() ? latencyNanos : (long) (swapFraction * latencyNanos);
        scheduler.schedule(Duration.ofNanos(waitNanos + swapNanos), swap);
        scheduler.schedule(Duration.ofNanos(waitNanos + latencyNanos), reply);
    }

    private CallOutcome createOutcome(SimulatedRequest request, boolean applied) {
        if (request.changesSchema() && hasLimitation(CatalogLimitation.REFUSES_SCHEMA_CHANGES)) {
            return new CallOutcome.Failed("simulated 403", /* isRefusal= */ true);
        }
        return applied ? new CallOutcome.Acknowledged() : new CallOutcome.Conflict();
    }

    private boolean applyRequest(SimulatedRequest request) {
        if (!request.isApplicableTo(state)) {
            scheduler.countBranch("request lost the compare-and-swap");
            return false;
        }
        if (limitations.stream().anyMatch(limitation -> limitation.refusesRequest(request))) {
            scheduler.countBranch("request refused for an unsupported feature");
            return false;
        }
        if (!request.sender().isAlive()) {
            scheduler.countBranch("request applied after its committer died");
        }
        if (request.epochs().stream().anyMatch(job -> job.epochs().size() > 1)) {
            scheduler.countBranch("chain of snapshots applied");
        }
        request.intents()
                .forEach(intent -> scheduler.countBranch(
                        "intent applied: " + intent.getClass().getSimpleName()));
        notifyListeners(listener -> listener.onRequestAccepted(request));
        notifyListeners(listener -> listener.onRequestApplied(request));
        updateState(next -> {
            request.snapshots().forEach(next::addSnapshot);
            next.references.putAll(Maps.filterKeys(
                    request.references(),
                    name -> name.equals(TableState.MAIN) || !hasLimitation(CatalogLimitation.IGNORES_TAGS)));
            next.watermarks.putAll(request.watermarks());
            next.properties.putAll(request.chain().getProperties());
            request.updates().forEach(update -> update.accept(next));
            if (!hasLimitation(CatalogLimitation.IGNORES_SNAPSHOT_REMOVAL)) {
                next.removeSnapshots(request.expiredSnapshotIds());
            }
            if (next.firstCommitUnixMillis == 0) {
                next.firstCommitUnixMillis = request.snapshots().get(0).timestampMillis();
            }
        });
        return true;
    }
}
