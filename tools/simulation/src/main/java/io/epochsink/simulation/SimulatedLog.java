package io.epochsink.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochsink.coordinator.state.BatchTransition;
import io.epochsink.coordinator.state.ClusterTransitions;
import io.epochsink.coordinator.state.ReplicatedLog;
import io.epochsink.coordinator.state.Transition;
import io.epochsink.protocol.v1.ApplyResult;
import io.epochsink.protocol.v1.ClusterState;
import io.epochsink.protocol.v1.LogRecord;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.runtime.Scheduler;
import io.epochsink.simulation.runtime.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One order of records, as Raft provides it. An append may be lost, overtaken, or applied again much later, and each
 * node sees the resulting states after its own delay.
 */
final class SimulatedLog {
    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(4);

    private final Scheduler scheduler;
    private final Network network;
    private final Consumer<ClusterState> checker;
    private final Map<SimulatedProcess, Consumer<ClusterState>> replicas = new LinkedHashMap<>();
    private ClusterState state;
    private double faultProbability;
    private boolean destroyed;

    SimulatedLog(Scheduler scheduler, Network network, ClusterState initialState, Consumer<ClusterState> checker) {
        this.scheduler = scheduler;
        this.network = network;
        this.checker = checker;
        state = initialState;
    }

    ClusterState getState() {
        return state;
    }

    void setFaultProbability(double probability) {
        faultProbability = probability;
    }

    /** Makes every append that is still on its way vanish. */
    void destroy() {
        destroyed = true;
    }

    void addReplica(SimulatedProcess process, Consumer<ClusterState> listener) {
        Network.Channel channel = network.openChannel(Network.LOG, process.getMachine());
        Consumer<ClusterState> replica = next -> channel.send(() -> process.execute(() -> listener.accept(next)));
        replicas.put(process, replica);
        replica.accept(state);
    }

    ReplicatedLog createClient(SimulatedProcess process) {
        return record -> {
            CompletableFuture<ApplyResult> result = new CompletableFuture<>();
            network.openChannel(process.getMachine(), Network.LOG).send(() -> {
                if (scheduler.drawChance(faultProbability)) {
                    scheduler.schedule(scheduler.drawDuration(10, 20_000), () -> {
                        ClusterState before = state;
                        if (!applyRecord(record).state().equals(before)) {
                            scheduler.countBranch("late record took effect");
                        }
                    });
                }
                if (!scheduler.drawChance(faultProbability)) {
                    ApplyResult reply = applyRecord(record).result();
                    network.openChannel(Network.LOG, process.getMachine()).send(() -> result.complete(reply));
                }
            });
            scheduler.schedule(APPEND_TIMEOUT, () -> {
                if (!result.isDone()) {
                    result.completeExceptionally(new IOException("simulated timeout"));
                }
            });
            return result;
        };
    }

    Transition applyRecord(LogRecord record) {
        Transition transition = ClusterTransitions.applyRecord(state, record);
        BatchTransition batch = new BatchTransition(state);
        checkState(
                batch.applyRecord(record).equals(transition.result())
                        && batch.buildState().equals(transition.state()),
                "A %s record has another effect in a batch",
                record.getBodyCase());
        if (destroyed) {
            return transition;
        }
        if (!transition.result().getRejection().isEmpty()) {
            scheduler.countBranch("record rejected: " + transition.result().getRejection());
            return transition;
        }
        state = transition.state();
        checker.accept(state);
        replicas.keySet().removeIf(process -> !process.isAlive());
        replicas.values().forEach(replica -> replica.accept(state));
        return transition;
    }
}
