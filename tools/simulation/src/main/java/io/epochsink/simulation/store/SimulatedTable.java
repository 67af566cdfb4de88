package io.epochsink.simulation.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.epochsink.protocol.v1.Checkpoint;
import io.epochsink.protocol.v1.PreparedEpoch;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.table.api.CallOutcome;
import io.epochsink.table.api.CommitIntent;
import io.epochsink.table.api.CommitRequest;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.Watermark;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One table in a compare-and-swap catalog. Like a real one it compares only the head of the branch: it does not look at
 * watermarks, never deduplicates, and goes on with a call whose caller has died.
 */
public final class SimulatedTable {
    /** A request, with the process that built it. */
    record Request(
            long baseSnapshotId,
            long baseBranchCommitCount,
            int baseSchemaId,
            CommitIntent batch,
            SimulatedProcess sender)
            implements CommitRequest {}

    private static final List<CallOutcome> ERRORS = List.of(
            new CallOutcome.Conflict(),
            new CallOutcome.Throttled(Duration.ofSeconds(1)),
            new CallOutcome.Failed("simulated error"));

    private final Scheduler scheduler;
    private final RandomGenerator latencyRandom;
    private final BiConsumer<String, Checkpoint> onEpochAdded;
    private final List<Runnable> heldCalls = new ArrayList<>();
    private final NavigableMap<Long, Integer> schemaIdsByChangeNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
    private final Multiset<String> callsByMachine = HashMultiset.create();
    private final TreeMap<Long, TableState> versionsByNanos = new TreeMap<>();
    private Duration replicaLag = Duration.ZERO;
    private StoreProfile profile;
    private TableState state;
    private double faultProbability;
    private long freeNanos;
    private List<MaintenanceStore.CommitAttempt> commitAttempts = List.of();
    private long nextSnapshotId = 1;
    private long callCount;
    private long loadCount;

    private boolean holding;
    private boolean droppingAll;

    /** {@code onEpochAdded} receives the job name and checkpoint of each epoch that a snapshot adds. */
    public SimulatedTable(
            Scheduler scheduler, String name, StoreProfile profile, BiConsumer<String, Checkpoint> onEpochAdded) {
        this.scheduler = scheduler;
        this.profile = profile;
        this.onEpochAdded = onEpochAdded;
        latencyRandom = scheduler.splitRandom();
        state = new TableState(name, -1, 0, 0, Map.of());
    }

    TableState load() {
        loadCount++;
        versionsByNanos.put(scheduler.getNowNanos(), state);
        Map.Entry<Long, TableState> replica =
                versionsByNanos.floorEntry(scheduler.getNowNanos() - replicaLag.toNanos());
        return replica != null && !replicaLag.isZero() && scheduler.drawChance(0.5) ? replica.getValue() : state;
    }

    /** Serves half of the loads from a replica that is {@code lag} behind. */
    public void setReplicaLag(Duration lag) {
        replicaLag = lag;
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

    /** Sets the probability of each of: a very late request, a lost request, a wrong reply, a lost reply. */
    public void setFaultProbability(double probability) {
        faultProbability = probability;
    }

    /** Sets whether new commit calls hang until {@link #releaseHeldCalls}. */
    public void setHolding(boolean holding) {
        this.holding = holding;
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

    /** Acts as if another client kept losing to the committer. */
    public void requestPause(Duration duration) {
        scheduler.countBranch("pause requested for another client");
        Instant latest = Instant.MAX;
        commitAttempts = List.of(
                new MaintenanceStore.CommitAttempt(scheduler.getNowNanos(), 2, latest.minus(duration.dividedBy(2))),
                new MaintenanceStore.CommitAttempt(scheduler.getNowNanos(), 3, latest));
    }

    /** Returns the id of the schema of the last change that returned before {@code nanos}. */
    public int getSchemaIdAt(long nanos) {
        return schemaIdsByChangeNanos.lowerEntry(nanos).getValue();
    }

    public void changeSchema() {
        schemaIdsByChangeNanos.put(scheduler.getNowNanos(), state.schemaId() + 1);
        state = new TableState(
                state.name(),
                state.headSnapshotId(),
                state.schemaId() + 1,
                state.branchCommitCount(),
                state.watermarks());
    }

    /** Takes the sequence number of every request that was built before, and leaves the head where it is. */
    public void commitToAnotherBranch() {
        state = new TableState(
                state.name(),
                state.headSnapshotId(),
                state.schemaId(),
                state.branchCommitCount() + 1,
                state.watermarks());
    }

    /** Makes one commit call as another client would, on the current head, and passes on whether it was applied. */
    public void commitExternally(Consumer<Boolean> onReply) {
        long baseSnapshotId = state.headSnapshotId();
        boolean[] applied = {false};
        serveCall(
                () -> {
                    applied[0] = state.headSnapshotId() == baseSnapshotId;
                    if (applied[0]) {
                        addSnapshot(state.watermarks());
                    }
                },
                () -> onReply.accept(applied[0]));
    }

    /** Moves the branch to before every job's last epoch. As in Iceberg, the watermarks stay. */
    public void rollBack() {
        Map<String, Watermark> watermarks = new HashMap<>(state.watermarks());
        watermarks.replaceAll((job, watermark) -> new Watermark(
                watermark.jobUuid(), watermark.epoch(), watermark.digest(), "", Math.max(0, watermark.epoch() - 1), 0));
        addSnapshot(watermarks);
    }

    List<MaintenanceStore.CommitAttempt> listCommitAttempts() {
        return commitAttempts;
    }

    void receiveCall(Request request, Consumer<CallOutcome> reply) {
        callCount++;
        callsByMachine.add(request.sender().getMachine());
        if (holding) {
            heldCalls.add(() -> reply.accept(createOutcome(applyRequest(request))));
            return;
        }
        if (scheduler.drawChance(faultProbability)) {
            scheduler.countBranch("request held in the catalog");
            scheduler.schedule(scheduler.drawDuration(500, 20_000), () -> applyRequest(request));
            reply.accept(scheduler.drawElement(ERRORS));
            return;
        }
        boolean dropped = droppingAll || scheduler.drawChance(faultProbability);
        boolean[] applied = {false};
        serveCall(() -> applied[0] = !dropped && applyRequest(request), () -> {
            if (dropped) {
                scheduler.countBranch("request acknowledged and not applied");
                reply.accept(new CallOutcome.Acknowledged());
            } else if (scheduler.drawChance(faultProbability)) {
                scheduler.countBranch(applied[0] ? "request applied and answered with an error" : "request failed");
                reply.accept(scheduler.drawElement(ERRORS));
            } else if (!scheduler.drawChance(faultProbability)) {
                reply.accept(createOutcome(applied[0]));
            }
        });
    }

    private static CallOutcome createOutcome(boolean applied) {
        return applied ? new CallOutcome.Acknowledged() : new CallOutcome.Conflict();
    }

    private void serveCall(Runnable swap, Runnable reply) {
        long latencyNanos = profile.drawLatency(latencyRandom).toNanos();
        double swapFraction = latencyRandom.nextDouble();
        long waitNanos = profile.serialized() ? Math.max(0, freeNanos - scheduler.getNowNanos()) : 0;
        freeNanos = scheduler.getNowNanos() + waitNanos + latencyNanos;
        long swapNanos = profile.swapsLast() ? latencyNanos : (long) (swapFraction * latencyNanos);
        scheduler.schedule(Duration.ofNanos(waitNanos + swapNanos), swap);
        scheduler.schedule(Duration.ofNanos(waitNanos + latencyNanos), reply);
    }

    private boolean applyRequest(Request request) {
        if (request.baseSnapshotId() != state.headSnapshotId()
                || request.baseBranchCommitCount() != state.branchCommitCount()) {
            scheduler.countBranch("request lost the compare-and-swap");
            return false;
        }
        if (request.batch() instanceof CommitIntent.Epochs && request.baseSchemaId() != state.schemaId()) {
            scheduler.countBranch("request asserted an outdated schema");
            return false;
        }
        if (!request.sender().isAlive()) {
            scheduler.countBranch("request applied after its committer died");
        }
        Map<String, Watermark> watermarks = new HashMap<>(state.watermarks());
        if (request.batch() instanceof CommitIntent.Fence fence) {
            fence.newJobUuids()
                    .forEach((job, uuid) -> watermarks.put(job, new Watermark(uuid, 0, ByteString.EMPTY, "", 0, 0)));
        } else if (request.batch() instanceof CommitIntent.Epochs epochs) {
            epochs.jobs().forEach(job -> addEpochs(job, watermarks));
        }
        addSnapshot(watermarks);
        return true;
    }

    private void addEpochs(CommitIntent.JobEpochs job, Map<String, Watermark> watermarks) {
        if (job.epochs().size() > 1) {
            scheduler.countBranch("chain of snapshots applied");
        }
        for (PreparedEpoch epoch : job.epochs()) {
            Checkpoint checkpoint = epoch.getCheckpoint();
            onEpochAdded.accept(job.job(), checkpoint);
            watermarks.put(
                    job.job(),
                    new Watermark(
                            job.jobUuid(),
                            checkpoint.getEpoch(),
                            checkpoint.getDigest(),
                            "",
                            checkpoint.getEpoch(),
                            0));
        }
    }

    private void addSnapshot(Map<String, Watermark> watermarks) {
        state = new TableState(
                state.name(), nextSnapshotId++, state.schemaId(), state.branchCommitCount(), Map.copyOf(watermarks));
    }
}
